package api_test

import (
	"encoding/json"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/server/api/apitest"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func loadDocument(t *testing.T) *openapi3.T {
	_, served := apitest.StartCluster(t, 1).Nodes[0].SendRequest("", "GET /v1/openapi.yaml", "")
	document, err := openapi3.NewLoader().LoadFromData([]byte(served))
	require.NoError(t, err)
	require.NoError(t, document.Validate(t.Context()))
	return document
}

// PyYAML, on which Python's OpenAPI tools are built, refuses a document that defines an anchor twice.
func TestOpenAPIDefinesEachAnchorOnce(t *testing.T) {
	_, served := apitest.StartCluster(t, 1).Nodes[0].SendRequest("", "GET /v1/openapi.yaml", "")
	var root yaml.Node
	require.NoError(t, yaml.Unmarshal([]byte(served), &root))
	anchors := map[string]bool{}
	for nodes := []*yaml.Node{&root}; len(nodes) > 0; nodes = append(nodes[1:], nodes[0].Content...) {
		if anchor := nodes[0].Anchor; anchor != "" {
			require.NotContains(t, anchors, anchor, "line %d", nodes[0].Line)
			anchors[anchor] = true
		}
	}
	require.NotEmpty(t, anchors)
}

func TestOpenAPIDescribesEveryRouteAndResponse(t *testing.T) {
	operations := map[string]*openapi3.Operation{}
	for path, item := range loadDocument(t).Paths.Map() {
		for method, operation := range item.Operations() {
			operations[method+" "+path] = operation
		}
	}
	routes := apitest.StartCluster(t, 1).Nodes[0].Handler.ListEndpoints()
	assert.Len(t, operations, len(routes))
	for _, route := range routes {
		t.Run(route.Name, func(t *testing.T) {
			operation := operations[strings.TrimSuffix(route.Pattern, "{$}")]
			require.NotNil(t, operation)
			assert.Equal(t, route.Name, operation.OperationID)
			assert.Equal(t, route.Public, operation.Security != nil)
			var query []string
			for _, parameter := range operation.Parameters {
				if parameter.Value.In == openapi3.ParameterInQuery {
					query = append(query, parameter.Value.Name)
				}
			}
			assert.ElementsMatch(t, route.Query, query)
			if route.Name == "socket" {
				return // The drivers in test/clients make the handshake.
			}
			checkResponse(t, route, operation, "Prefer: none")
			checkResponse(t, route, operation, "Prefer: respond-async")
		})
	}
}

func checkResponse(t *testing.T, route gateway.Endpoint, operation *openapi3.Operation, header string) {
	nodes := apitest.StartCluster(t, 2).Nodes
	if route.Name != "create" {
		nodes[1].CreateTenant("shop")
	}
	var operationID string
	if route.Name == "get_operation" {
		operationID = nodes[1].StartRestore(apitest.AdminToken, "shop")
	}
	target, body := apitest.BuildSampleRequest(route, "shop", operationID)
	response, body := nodes[0].SendRequest(apitest.AdminToken, target, body, header)
	nodes[1].Handler.Operations.AwaitOperations()
	require.Less(t, response.StatusCode, http.StatusMultipleChoices, body)
	if route.Body == gateway.SQLRequestBody {
		return
	}
	described := operation.Responses.Status(response.StatusCode)
	require.NotNil(t, described, "status %d", response.StatusCode)
	for name := range described.Value.Headers {
		assert.NotEmpty(t, response.Header.Get(name), name)
	}
	if response.Header.Get("Content-Type") == "application/json" {
		var decoded any
		require.NoError(t, json.Unmarshal([]byte(body), &decoded))
		assert.NoError(t, described.Value.Content.Get("application/json").Schema.Value.VisitJSON(decoded))
	}
}

func TestOpenAPISchemasHaveExactlyTheFieldsOfTheWireTypes(t *testing.T) {
	schemas := loadDocument(t).Components.Schemas
	for _, value := range []any{
		adminapi.CreateRequest{}, adminapi.ForkRequest{}, adminapi.MoveRequest{}, adminapi.TokenRequest{}, adminapi.RevokeRequest{},
		adminapi.AcceptLossRequest{}, adminapi.TenantList{}, adminapi.PositionList{}, adminapi.DeleteResult{},
		adminapi.GenerationList{}, adminapi.ForkResult{}, adminapi.RestoreResult{}, adminapi.VerifyResult{}, adminapi.Token{},
		adminapi.RevokeResult{}, adminapi.NodeList{}, adminapi.DrainResult{}, adminapi.AcceptLossResult{}, adminapi.Fleet{}, adminapi.Operation{},
		adminapi.RevertRequest{}, adminapi.RevertResult{}, adminapi.RestoreTableRequest{}, adminapi.RestoreTableResult{},
		adminapi.CutoverRequest{}, adminapi.CutoverResult{}, adminapi.AgentTokenRequest{}, adminapi.AgentTokenList{},
		adminapi.StaffTokenRequest{}, adminapi.StaffTokenList{}, adminapi.StaffRevokeRequest{}, adminapi.Caller{}, adminapi.AuditPage{},
		adminapi.UsageReport{}, adminapi.TenantUsageReport{}, adminapi.VerificationPage{},
		adminapi.PurgeRequest{}, adminapi.PurgeResult{}, adminapi.RemoveNodeRequest{}, adminapi.RemoveNodeResult{}, adminapi.CommitList{}, adminapi.DiffPage{},
	} {
		wireType := reflect.TypeOf(value)
		compareFields(t, wireType, schemas[wireType.Name()].Value)
	}
}

func compareFields(t *testing.T, wireType reflect.Type, schema *openapi3.Schema) {
	properties := collectProperties(schema)
	switch {
	case wireType.Kind() == reflect.Pointer:
		compareFields(t, wireType.Elem(), schema)
	case schema.Items != nil:
		compareFields(t, wireType.Elem(), schema.Items.Value)
	case len(properties) > 0:
		var names []string
		for _, field := range reflect.VisibleFields(wireType) {
			if name, _, _ := strings.Cut(field.Tag.Get("json"), ","); name != "" {
				require.Contains(t, properties, name, wireType.Name())
				compareFields(t, field.Type, properties[name].Value)
				names = append(names, name)
			}
		}
		assert.ElementsMatch(t, names, slices.Collect(maps.Keys(properties)), wireType.Name())
	}
}

func collectProperties(schema *openapi3.Schema) openapi3.Schemas {
	properties := openapi3.Schemas{}
	maps.Copy(properties, schema.Properties)
	for _, part := range schema.AllOf {
		maps.Copy(properties, collectProperties(part.Value))
	}
	return properties
}
