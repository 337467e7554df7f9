package callkernelhttp

import (
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"

	"github.com/gulmarfreight/callkernel"
	"github.com/gulmarfreight/callkernel/internal/base"
	"github.com/gulmarfreight/callkernel/internal/wire"
)

// payloadTypes are the Go types of a route.
type payloadTypes struct{ request, response reflect.Type }

func getPayloadTypes[Req, Resp any]() payloadTypes {
	return payloadTypes{reflect.TypeFor[Req](), reflect.TypeFor[Resp]()}
}

// object is a part of an OpenAPI document other than a schema.
type object = map[string]any

// MarshalOpenAPI returns the OpenAPI 3.1 document that the result of [NewHandler] serves at /openapi.json. It needs no node, so a build can
// generate clients from it. Of options, it uses only Schemas, and whether clients send tokens.
//
// A field is required unless it is a pointer or has omitempty or omitzero, and its tag "jsonschema" is its description. A slice or
// a map can be null, and a []byte is a string in base64. JavaScript rounds an int64 above 2^53, so give such a field the tag option
// "string".
func MarshalOpenAPI(options Options, routes ...Route) ([]byte, error) {
	h, err := newRouteTable(routes)
	if err != nil {
		return nil, err
	}
	return h.marshalOpenAPI(options)
}

func (h *handler) marshalOpenAPI(options Options) ([]byte, error) {
	d := &documentBuilder{schemas: newSchemaBuilder(options.Schemas), paths: object{}, operationIDs: map[string]bool{}, calls: map[string]*schema{}}
	// The API's own types come first, so that their names never change.
	d.anyCall = d.schemas.addComponent("Call", new(schema))
	d.schemas.overrides[reflect.TypeFor[*base.Error]()] = d.schemas.addComponent("CallError", d.schemas.describeStruct(reflect.TypeFor[base.Error]()))
	d.failure = d.schemas.addComponent("ErrorResponse", d.schemas.describeStruct(reflect.TypeFor[errorBody]()))
	d.schemas.components["ErrorResponse"].Required = []string{"error"}
	if len(h.methods)+len(h.methodsOnAll) > 0 {
		d.addCallOperations()
	}
	d.addRoutes(h)
	if len(d.calls) == 0 {
		delete(d.schemas.components, "Call")
	}
	components := object{"schemas": d.schemas.components}
	document := object{"openapi": "3.1.0", "info": object{"title": "callkernel", "version": "1"}, "paths": d.paths, "components": components}
	if len(options.Clients)+len(options.Tokens) > 0 {
		components["securitySchemes"] = object{"token": object{"type": "http", "scheme": "bearer"}}
		document["security"] = []object{{"token": []string{}}}
	}
	encoded, err := json.MarshalIndent(document, "", "  ")
	if err != nil {
		return nil, base.Errorf(base.CodeInvalidArgument, "an element of callkernelhttp.Options.Schemas is not valid: %w", err)
	}
	return encoded, nil
}

func (h *handler) serveOpenAPI(writer http.ResponseWriter, _ *http.Request) error {
	writer.Header().Set("Content-Type", "application/json")
	_ = writeLine(writer, slices.Clip(h.openAPI)) // The client has gone.
	return nil
}

type documentBuilder struct {
	schemas      *schemaBuilder
	paths        object
	operationIDs map[string]bool
	// calls has a reference to the call of each method, and anyCall one to their union.
	calls            map[string]*schema
	anyCall, failure *schema
}

func newParameter(location, name, description string, content *schema) object {
	return object{"in": location, "name": name, "description": description, "required": location != "query", "schema": content}
}

func newDurationParameter(name, description string) object {
	return newParameter("query", name, description+" A duration such as 500ms or 10s.", &schema{Type: "string"})
}

var (
	idParameter  = newParameter("path", "id", "The id of the call.", &schema{Type: "string"})
	keyParameter = newParameter("header", "Idempotency-Key", "A repetition of the request with this key has no further effect.",
		&schema{Type: "string", MinLength: new(1), MaxLength: new(maxKeyBytes)})
	waitParameter         = newDurationParameter("wait", "Delays the answer until the call is final, for at most 5 minutes.")
	queryTimeoutParameter = newDurationParameter("timeout", "Replaces the query's default timeout of 5 s.")
	pageParameter         = newParameter("query", cursorParameter, "The next_cursor of the previous answer.", &schema{Type: "string"})
	submitParameters      = []object{
		keyParameter, waitParameter, newDurationParameter("timeout", "Cancels the call after that time."),
		newParameter("query", "priority", "A call with a higher priority starts earlier.",
			&schema{Type: "integer", Minimum: new(float64(-wire.MaxPriority)), Maximum: new(float64(wire.MaxPriority))}),
		newParameter("query", "fairness_key", "Waiting calls with different keys take turns.", &schema{Type: "string"}),
	}
)

func newContent(mediaType string, content *schema) object {
	return object{mediaType: object{"schema": content}}
}

func newResponse(description string, content *schema) object {
	return object{"description": description, "content": newContent("application/json", content)}
}

func newCallResponses(content *schema) object {
	return object{"200": newResponse("Final: done, failed or cancelled.", content), "202": newResponse("Not final yet.", content)}
}

// operation is an endpoint. pattern has the form of those of http.ServeMux, and request is nil if it takes no body.
type operation struct {
	pattern, id, summary string
	parameters           []object
	request              reflect.Type
	responses            object
}

func (d *documentBuilder) addOperation(added operation) {
	id := findUnusedName(d.operationIDs, added.id)
	d.operationIDs[id] = true
	added.responses["default"] = newResponse("An error. After status 429 or 503, repeat the request.", d.failure)
	described := object{"operationId": id, "summary": added.summary, "parameters": added.parameters, "responses": added.responses}
	if added.request != nil {
		described["requestBody"] = object{"required": true, "content": newContent("application/json", d.schemas.describeRequest(added.request))}
	}
	verb, path, _ := strings.Cut(added.pattern, " ")
	d.paths[path] = object{strings.ToLower(verb): described}
}

func (d *documentBuilder) addCallOperations() {
	d.addOperation(operation{
		pattern: "GET /calls/{id}", id: "getCall", summary: "Returns a call, or waits for it.",
		parameters: []object{idParameter, waitParameter}, responses: newCallResponses(d.anyCall),
	})
	d.addOperation(operation{
		pattern: "GET /calls/{id}/watch", id: "watchCall", summary: "Follows a call until it is final.", parameters: []object{idParameter},
		responses: object{"200": object{"description": "A Call on each line.", "content": newContent("application/x-ndjson", &schema{Type: "string"})}},
	})
	d.addOperation(operation{
		pattern: "POST /calls/{id}/cancel", id: "cancelCall", summary: "Requests a cancel. Once the call is final, stopped says whether it was cancelled.",
		parameters: []object{idParameter, waitParameter}, responses: newCallResponses(d.anyCall),
	})
}

// describeEnvelope is describeStruct for a type of the API, whose member "response" has a payload.
func (d *documentBuilder) describeEnvelope(envelopeType reflect.Type, types payloadTypes) *schema {
	described := d.schemas.describeStruct(envelopeType)
	described.Properties["response"] = d.schemas.describeType(types.response)
	return described
}

// describeCall takes call or instanceCall.
func (d *documentBuilder) describeCall(callType reflect.Type, method string, types payloadTypes) *schema {
	described := d.describeEnvelope(callType, types)
	described.Properties["method"] = &schema{Type: "string", Enum: []any{method}}
	return described
}

// addCall returns a reference to the call of method, which it adds to the union of all calls.
func (d *documentBuilder) addCall(method string, types payloadTypes) *schema {
	if d.calls[method] == nil {
		d.calls[method] = d.schemas.addComponent(formatIdentifier(method)+"Call", d.describeCall(reflect.TypeFor[call](), method, types))
		union := d.schemas.components["Call"]
		union.OneOf = append(union.OneOf, d.calls[method])
	}
	return d.calls[method]
}

// visitRoutes is in order of the names, so that the document is the same at every node.
func visitRoutes[T any](routes map[string]*T, visit func(name string, route *T)) {
	for _, name := range slices.Sorted(maps.Keys(routes)) {
		visit(name, routes[name])
	}
}

func (d *documentBuilder) addRoutes(h *handler) {
	visitRoutes(h.methods, func(name string, route *methodRoute) {
		d.addOperation(operation{
			pattern: "POST /calls/" + name, id: "submit" + formatIdentifier(name), summary: "Submits a call of " + name + ".",
			parameters: submitParameters, request: route.types.request, responses: newCallResponses(d.addCall(name, route.types)),
		})
	})
	visitRoutes(h.methodsOnAll, func(name string, route *methodOnAllRoute) {
		d.addCall(name, route.types)
		list := &schema{Type: "object", Required: []string{"state", "calls"}, Properties: map[string]*schema{
			"state": d.schemas.describeType(reflect.TypeFor[callkernel.State]()),
			"calls": {Type: "array", Items: d.describeCall(reflect.TypeFor[instanceCall](), name, route.types)},
		}}
		d.addOperation(operation{
			pattern: "POST /calls/" + name + "/all", id: "submit" + formatIdentifier(name) + "OnAll", summary: "Calls " + name + " on every instance.",
			parameters: submitParameters, request: route.types.request,
			responses: newCallResponses(d.schemas.addComponent(formatIdentifier(name)+"CallList", list)),
		})
	})
	visitRoutes(h.signals, func(name string, route *signalRoute) {
		d.addOperation(operation{
			pattern: "POST /calls/{id}/signals/" + name, id: "signal" + formatIdentifier(name), summary: "Sends the signal " + name + " to a call.",
			parameters: []object{idParameter, keyParameter}, request: route.payloadType, responses: object{"204": object{"description": "It is saved."}},
		})
	})
	visitRoutes(h.queries, func(name string, route *queryRoute) {
		d.addOperation(operation{
			pattern: "POST /queries/" + name, id: "query" + formatIdentifier(name), summary: "Runs the query " + name + ".",
			parameters: []object{queryTimeoutParameter}, request: route.types.request,
			responses: object{"200": newResponse("Its response.", d.schemas.describeType(route.types.response))},
		})
	})
	visitRoutes(h.queriesOnAll, func(name string, route *queryOnAllRoute) {
		page := &schema{Type: "object", Required: []string{"responses", "next_cursor"}, Properties: map[string]*schema{
			"responses":   {Type: "array", Items: d.describeEnvelope(reflect.TypeFor[instanceResponse](), route.types)},
			"next_cursor": {Types: []string{"string", "null"}},
		}}
		d.addOperation(operation{
			pattern: "POST /queries/" + name + "/all", id: "query" + formatIdentifier(name) + "OnAll", summary: "Runs " + name + " on every instance.",
			parameters: []object{queryTimeoutParameter, pageParameter}, request: route.types.request,
			responses: object{"200": newResponse("Some responses. Repeat it with next_cursor until that is null.",
				d.schemas.addComponent(formatIdentifier(name)+"Page", page))},
		})
	})
}
