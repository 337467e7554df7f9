package callkernelhttp

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"path"
	"reflect"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/jsoncodec"
)

// callbackAnswer is the body of a 200. Its Outcome is "completed" or "repeated".
type callbackAnswer struct {
	Outcome string `json:"outcome"`
}

// NewCallbackHandler returns a handler that completes callback with the JSON body of a POST. The last segment of the path is the token,
// which is the only credential. Fields that T lacks are ignored, since the sender decides the format.
//
//	mux.Handle("/callbacks/transfer/", callkernelhttp.NewCallbackHandler(node, TransferSettled))
//
// It responds with one of these:
//
//	200       {"outcome":"completed"} or {"outcome":"repeated"}
//	400, 413  the body is empty, null, not JSON of T or above 64 KiB; the callback stays open
//	404       unknown_callback
//	409       in_doubt
//	410       callback_closed
//	422       idempotency_conflict: the callback has another payload
//	503       no leader was found in time; repeat the request
func NewCallbackHandler[T any](node *callkernel.Node, callback *callkernel.Callback[T]) http.Handler {
	bodies := newBodyLimiter(base.MaxSignalBytes)
	serve := func(writer http.ResponseWriter, request *http.Request) error {
		token := path.Base(request.URL.Path)
		if _, isValid := base.ParseCallbackToken(token); !isValid {
			return base.ErrUnknownCallback
		}
		body, err := bodies.readBody(writer, request)
		if err != nil {
			return err
		}
		defer body.release()
		ctx, cancel := context.WithTimeout(request.Context(), operationTimeout)
		defer cancel()
		payload, err := decodeForeignBody[T](ctx, body)
		if err != nil {
			return err
		}
		isRepeated, err := callback.CompleteAt(ctx, node, token, payload)
		switch {
		case err != nil:
			return err
		case isRepeated:
			return writeJSON(writer, http.StatusOK, callbackAnswer{"repeated"})
		}
		return writeJSON(writer, http.StatusOK, callbackAnswer{"completed"})
	}
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		writer.Header().Set("X-Content-Type-Options", "nosniff")
		writer.Header().Set("Cache-Control", "no-store")
		if request.Method != http.MethodPost { // A program that previews links must complete nothing.
			writer.Header().Set("Allow", http.MethodPost)
			unmatchedWriter{writer}.WriteHeader(http.StatusMethodNotAllowed)
		} else if err := serve(writer, request); err != nil {
			writeError(writer, err)
		}
	})
}

// decodeForeignBody is decodeBody with the rules of encoding/json. Only a type without content takes an empty body or null.
func decodeForeignBody[T any](ctx context.Context, body *requestBody) (value T, _ error) {
	text, goType := bytes.TrimSpace(bytes.TrimPrefix(body.text, []byte("\uFEFF"))), reflect.TypeFor[T]()
	switch isNull := string(text) == "null"; {
	case (isNull || len(text) == 0) && goType.Size() == 0:
		return value, nil
	case isNull: // It would complete the callback for good, with the zero value.
		return value, newBodyTypeError(errors.New("it is null"))
	}
	text = jsoncodec.ApplyDeclaredChanges(text, goType)
	footprint, _ := jsoncodec.EstimateFootprint(text, goType)
	if err := body.reserveValue(ctx, footprint); err != nil {
		return value, err
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	err := json.Unmarshal(text, new(json.RawMessage)) // A Decoder ignores what follows the first value.
	if err == nil {
		err = decoder.Decode(&value)
	}
	if err != nil {
		return value, newBodyTypeError(err)
	}
	return value, nil
}
