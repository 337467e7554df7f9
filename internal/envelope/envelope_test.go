package envelope

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFormsMatchWhatReleasesStore(t *testing.T) {
	original := Envelope{OmittedFields: []uint32{27}, Body: []byte(`{}`)}
	const sealed, legacy = "\x00\xc3ck\x9e\x5b\xe7\x01" + "\x01\x1b" + "\x00" + "{}", "{}" + "         \t\n\r"
	require.Equal(t, sealed, string(original.Seal()))
	require.Equal(t, sealed, string(Join([]byte(legacy), []byte(strings.TrimSuffix(sealed, "{}")))))
	require.Equal(t, original, Open([]byte(legacy)).MoveTrailer())
}

func FuzzEnvelopeKeepsAnyBody(f *testing.F) {
	for _, body := range []string{"", "{}", " \n", marker, marker + "\x00\x00body", marker + "\x01\x05\x00{}", marker + "\xff"} {
		f.Add([]byte(body), []byte(nil))
		f.Add([]byte(body), []byte("schema"))
	}
	f.Fuzz(func(t *testing.T, body, schema []byte) {
		Open(body) // Any bytes can be stored by an earlier release.
		sealed := Envelope{Schema: schema, Body: body}.Seal()
		require.Equal(t, string(schema), string(Open(sealed).Schema))
		require.Equal(t, string(body), string(Open(sealed).Body))
	})
}
