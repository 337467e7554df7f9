package adminapi

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/database"
)

// A row is its values in order. Each has one of these tags and a varint, which is the integer, the bits of the real number, or the length of
// the bytes that follow.
const (
	nullTag byte = iota
	integerTag
	realTag
	textTag
	blobTag
)

// RunSQLOnFile is DataController.RunSQL on the database at path.
func RunSQLOnFile(ctx context.Context, path string, request SQLRequest, output io.Writer) (SQLResult, error) {
	if request.Timeout <= 0 {
		return SQLResult{}, base.Errorf(base.CodeInvalidArgument, "the timeout of the query is %s; expected a positive one", request.Timeout)
	}
	reader, err := database.OpenReader(path)
	if err != nil {
		return SQLResult{}, err
	}
	defer reader.Close()
	queryCtx, cancel := context.WithTimeout(ctx, request.Timeout)
	defer cancel()
	encoder := &RowEncoder{output: output}
	if err = reader.RunQuery(queryCtx, request.Query, encoder); errors.Is(err, context.DeadlineExceeded) && ctx.Err() == nil {
		err = base.Errorf(base.CodeAttemptTimeout, "the query took more than %s; narrow it, or raise --query-timeout", request.Timeout)
	}
	return encoder.result, err
}

// RowEncoder implements database.RowWriter.
type RowEncoder struct {
	output io.Writer
	buffer []byte
	result SQLResult
}

// WriteColumns implements database.RowWriter.
func (e *RowEncoder) WriteColumns(names []string) error {
	e.result.Columns = names
	return nil
}

// WriteRow implements database.RowWriter.
func (e *RowEncoder) WriteRow(values []any) error {
	encoded := e.buffer[:0]
	for _, value := range values {
		switch value := value.(type) {
		case int64:
			encoded = binary.AppendVarint(append(encoded, integerTag), value)
		case float64:
			encoded = binary.AppendVarint(append(encoded, realTag), int64(math.Float64bits(value)))
		case string:
			encoded = append(binary.AppendVarint(append(encoded, textTag), int64(len(value))), value...)
		case []byte:
			encoded = append(binary.AppendVarint(append(encoded, blobTag), int64(len(value))), value...)
		default:
			encoded = append(encoded, nullTag, 0)
		}
	}
	e.buffer = encoded
	e.result.RowCount++
	_, err := e.output.Write(encoded)
	return err
}

// DecodeRow fills values with the next row that a RowEncoder has written.
func DecodeRow(input *bufio.Reader, values []any) (err error) {
	for index := 0; index < len(values) && err == nil; index++ {
		values[index], err = decodeValue(input)
	}
	return err
}

func decodeValue(input *bufio.Reader) (any, error) {
	tag, err := input.ReadByte()
	if err != nil {
		return nil, err
	}
	number, err := binary.ReadVarint(input)
	switch {
	case err != nil || tag == nullTag:
		return nil, err
	case tag == integerTag:
		return number, nil
	case tag == realTag:
		return math.Float64frombits(uint64(number)), nil
	case tag > blobTag || number < 0 || number > database.MaxQueryRowBytes:
		return nil, fmt.Errorf("a value has the tag %d and the length %d", tag, number)
	}
	content := make([]byte, number)
	if _, err := io.ReadFull(input, content); err != nil || tag == blobTag {
		return content, err
	}
	return string(content), nil
}
