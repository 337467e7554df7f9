package callkernelhttp_test

import (
	"encoding/json"
	"io"
	"maps"
	"math/big"
	"net/http"
	"net/netip"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/google/jsonschema-go/jsonschema"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/callkernelhttp"
)

// openAPIDocument is a parsed document whose components are in $defs, where a validator finds them.
type openAPIDocument struct {
	Paths map[string]map[string]struct {
		OperationID string
		Parameters  []struct{ In, Name string }
		RequestBody openAPIContent
		Responses   map[string]openAPIContent
	}
	Components struct{ Schemas map[string]*jsonschema.Schema }
}

type openAPIContent struct {
	Content map[string]struct{ Schema *jsonschema.Schema }
}

func parseDocument(t *testing.T, encoded []byte) (document openAPIDocument) {
	require.NoError(t, json.Unmarshal([]byte(strings.ReplaceAll(string(encoded), "#/components/schemas/", "#/$defs/")), &document))
	return document
}

func (d openAPIDocument) validateBody(t *testing.T, content openAPIContent, body []byte) error {
	root := &jsonschema.Schema{AllOf: []*jsonschema.Schema{content.Content["application/json"].Schema}, Defs: d.Components.Schemas}
	resolved, err := root.Resolve(nil)
	require.NoError(t, err)
	var value any
	require.NoError(t, json.Unmarshal(body, &value))
	return resolved.Validate(value)
}

func (d *deployment) readBody(method, path, key, body string) (statusCode int, content []byte) {
	response := d.openRequest(method, path, key, body)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	require.NoError(d.tb, err)
	return response.StatusCode, content
}

type (
	truckSize string
	audit     struct {
		Author string  `json:"author"`
		Note   *string `json:"note"`
	}
	dimensions  struct{ Width float32 }
	page[T any] struct{ Items []T }
	forest      []forest
	// shipment has each kind of type for which encoding/json has a rule.
	shipment struct {
		*audit
		dimensions `json:"dimensions"`
		ID         int64             `json:"id,string" jsonschema:"The number on the label."`
		Count      uint8             `json:"count,omitempty"`
		Label      []byte            `json:"label"`
		Corners    [2]uint8          `json:"corners"`
		Weights    map[int]float64   `json:"weights"`
		Parts      []*shipment       `json:"parts"`
		Due        *time.Time        `json:"due,omitzero"`
		Timeout    time.Duration     `json:"timeout"`
		Address    netip.Addr        `json:"address"`
		Total      *big.Int          `json:"total"`
		Raw        json.RawMessage   `json:"raw"`
		Extra      any               `json:"extra"`
		Size       truckSize         `json:"size"`
		Orders     page[order]       `json:"orders"`
		Forest     forest            `json:"forest"`
		Call       callkernel.CallID `json:"call,omitzero"`
		Ignored    chan int          `json:"-"`
	}
)

func TestSchemasDescribeWhatEncodingJSONWrites(t *testing.T) {
	type callError struct{ Other bool } // Its name is that of a type of the API.
	options := callkernelhttp.Options{
		Schemas: map[reflect.Type]*jsonschema.Schema{reflect.TypeFor[truckSize](): {Type: "string", Enum: []any{"small", "large"}}},
	}
	routes := []callkernelhttp.Route{
		callkernelhttp.ExposeMethod(callkernel.NewMethod[*shipment, callError]("booking", "ship-now"), nil),
		callkernelhttp.ExposeMethod(callkernel.NewMethod[struct{}, struct{}]("booking", "ship_now"), nil),
	}
	encoded, err := callkernelhttp.MarshalOpenAPI(options, routes...)
	require.NoError(t, err)
	reordered, err := callkernelhttp.MarshalOpenAPI(options, routes[1], routes[0])
	require.NoError(t, err)
	assert.Equal(t, string(encoded), string(reordered))
	document := parseDocument(t, encoded)
	assert.Equal(t,
		strings.Fields("BookingShipNowCall BookingShipNowCall2 Call CallError CallError2 Dimensions ErrorResponse Forest Order PageOrder Shipment"),
		slices.Sorted(maps.Keys(document.Components.Schemas)))
	assert.Equal(t, "submitBookingShipNow2", document.Paths["/calls/booking.ship_now"]["post"].OperationID)
	assert.Equal(t, "The number on the label.", document.Components.Schemas["Shipment"].Properties["id"].Description)

	request := document.Paths["/calls/booking.ship-now"]["post"].RequestBody
	minimal := shipment{Size: "small"}
	full := shipment{
		&audit{Author: "ada"}, dimensions{1.5}, 1 << 60, 255, []byte("label"), [2]uint8{1, 2}, map[int]float64{7: 0.5}, []*shipment{&minimal, nil},
		new(time.Now()), time.Second, netip.IPv6Loopback(), big.NewInt(7), json.RawMessage(`[1]`), "text", "large", page[order]{[]order{{}}},
		forest{{}, {{}}}, callkernel.CallID{Epoch: 1, Counter: 2}, nil,
	}
	var members map[string]json.RawMessage
	for _, value := range []shipment{minimal, full} {
		body, err := json.Marshal(value)
		require.NoError(t, err)
		require.NoError(t, document.validateBody(t, request, body))
		require.NoError(t, json.Unmarshal(body, &members))
	}
	assert.ElementsMatch(t, slices.Collect(maps.Keys(members)), slices.Collect(maps.Keys(document.Components.Schemas["Shipment"].Properties)))
	for name, wrongValue := range map[string]string{
		"id": `1`, "count": `256`, "label": `[1]`, "corners": `[1]`, "weights": `{"7": "x"}`, "parts": `[{}]`, "due": `1`, "address": `{}`,
		"size": `"medium"`, "orders": `{"Items": [{"truck": 1}]}`, "forest": `[[1]]`, "dimensions": `null`, "author": `null`,
	} {
		changed := maps.Clone(members)
		changed[name] = json.RawMessage(wrongValue)
		body, err := json.Marshal(changed)
		require.NoError(t, err)
		assert.Error(t, document.validateBody(t, request, body), name)
	}
}

func TestEachDocumentedOperationAnswersAsDocumented(t *testing.T) {
	options := callkernelhttp.Options{Tokens: []string{token}}
	allRoutes := append(slices.Clip(routes), callkernelhttp.ExposeMethodOnAll(book), callkernelhttp.ExposeQueryOnAll(countRows, nil))
	d := startDeployment(t, 1).serve(options, allRoutes...)
	statusCode, _ := d.withToken("wrong").readBody("GET", "/openapi.json", "", "")
	require.Equal(t, http.StatusUnauthorized, statusCode)
	_, served := d.readBody("GET", "/openapi.json", "", "")
	expected, err := callkernelhttp.MarshalOpenAPI(options, allRoutes...)
	require.NoError(t, err)
	require.JSONEq(t, string(expected), string(served))
	document := parseDocument(t, served)

	var open struct{ ID string }
	untestedPaths := maps.Clone(document.Paths)
	for _, request := range []struct{ verb, path, body, expectedStatus string }{
		{"POST", "/calls/booking.book", `{"truck": "t1"}`, "2"},
		{"POST", "/calls/booking.book", `{"truck": 7}`, "400"},
		{"POST", "/calls/booking.book/all", `{"truck": "t2"}`, "2"},
		{"POST", "/queries/booking.count", `{"truck": "t1"}`, "200"},
		{"POST", "/queries/booking.count/all", `{"truck": "t1"}`, "200"},
		{"POST", "/calls/booking.review", `{"truck": "t1"}`, "202"},
		{"GET", "/calls/{id}", "", "202"},
		{"POST", "/calls/{id}/signals/approval", `"yes"`, "204"},
		{"GET", "/calls/{id}/watch", "", "200"},
		{"GET", "/calls/{id}", "", "200"},
		{"POST", "/calls/{id}/cancel", "", "200"},
	} {
		operation := document.Paths[request.path][strings.ToLower(request.verb)]
		delete(untestedPaths, request.path)
		url := strings.Replace(request.path, "{id}", open.ID, 1) + "?"
		for _, parameter := range operation.Parameters {
			if value := map[string]string{"wait": "10ms", "timeout": "5m", "priority": "1", "fairness_key": "a"}[parameter.Name]; value != "" {
				url += parameter.Name + "=" + value + "&"
			}
		}
		statusCode, body := d.readBody(request.verb, url, request.path+request.body, request.body)
		status := strconv.Itoa(statusCode)
		require.True(t, strings.HasPrefix(status, request.expectedStatus), "%s: %s %s", url, status, body)
		response, isListed := operation.Responses[status]
		if require.Equal(t, statusCode < 300, isListed, url); !isListed {
			response = operation.Responses["default"]
		}
		if _, isJSON := response.Content["application/json"]; isJSON {
			require.NoError(t, document.validateBody(t, response, body), "%s: %s", url, body)
		}
		if request.path == "/calls/booking.review" {
			require.NoError(t, json.Unmarshal(body, &open))
		}
	}
	assert.Empty(t, untestedPaths)
}

func TestGeneratedTypeScriptClientSubmitsWaitsAndCancels(t *testing.T) {
	if testing.Short() {
		t.Skip("runs the TypeScript compiler")
	}
	t.Parallel()
	modules, err := filepath.Abs("testdata/typescript/node_modules")
	require.NoError(t, err)
	if _, err := os.Stat(modules); err != nil {
		t.Skip(`needs Node.js, and "npm ci" in testdata/typescript`)
	}
	d, directory := startDeployment(t, 3), t.TempDir()
	_, document := d.readBody("GET", "/openapi.json", "", "")
	source, err := os.ReadFile("testdata/typescript/client.ts")
	require.NoError(t, err)
	for name, content := range map[string][]byte{"openapi.json": document, "client.ts": source, "package.json": []byte(`{"type": "module"}`)} {
		require.NoError(t, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	require.NoError(t, os.Symlink(modules, filepath.Join(directory, "node_modules")))
	runNode := func(args ...string) string {
		command := exec.CommandContext(t.Context(), "node", args...)
		command.Dir, command.Stderr = directory, t.Output()
		output, err := command.Output()
		require.NoError(t, err, "%s", output)
		return string(output)
	}
	runNode("node_modules/.bin/openapi-typescript", "openapi.json", "--output", "api.d.ts")
	runNode("node_modules/.bin/tsc", "--strict", "--target", "es2022", "--module", "nodenext", "client.ts")
	assert.Equal(t, "booking done 1 true\nfailure no_truck\nsignal yes\ncancel cancelled\nquery 1\nrefusal invalid_payload\n",
		runNode("client.js", d.servers[0].URL, token))
}
