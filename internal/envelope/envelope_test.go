package envelope

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormsMatchWhatReleasesStore(t *testing.T) {
	original := Envelope{OmittedFields: []uint32{27}, Body: []byte(`{}`)}
	const sealed, legacy = "\x00\xc3ck\x9e\x5b\xe7\x01" + "\x01\x1b" + "\x00" + "{}", "{}" + "         \t\n\r"
	require.Equal(t, sealed, string(original.Seal()))
	require.Equal(t, legacy, string(Downgrade([]byte(sealed), len(legacy))))
	require.Equal(t, "{}", string(Downgrade([]byte(sealed), len(legacy)-1)))
	require.Equal(t, original, Open([]byte(legacy)).MoveTrailer())
}

func FuzzEnvelopeKeepsAnyBody(f *testing.F) {
	for _, body := range []string{"", "{}", " \n", marker, marker + "\x00\x00body", marker + "\x01\x05\x00{}", marker + "\xff"} {
		f.Add([]byte(body), []byte(nil))
		f.Add([]byte(body), []byte("schema"))
	}
	f.Fuzz(func(t *testing.T, body, schema []byte) {
		Open(body) // Any bytes can arrive from an earlier release.
		sealed := Envelope{Schema: schema, Body: body}.Seal()
		require.Equal(t, string(schema), string(Open(sealed).Schema))
		legacy, header, trailerBytes := Split(sealed, math.MaxInt)
		require.Zero(t, trailerBytes)
		require.Equal(t, string(sealed), string(Join(legacy, header)))
		for _, payload := range [][]byte{sealed, legacy, Downgrade(legacy, math.MaxInt)} {
			require.Equal(t, string(body), string(Open(payload).Body))
		}
	})
}
