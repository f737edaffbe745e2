package client

import (
	"strings"

	"bilberry.dev/bilberry/internal/base/failure"
)

// unknownRequestPrefixes start the messages with which a node refuses a route, a field or a parameter that it lacks.
var unknownRequestPrefixes = []string{
	`no route for "/v1/`, "invalid request body: unknown field ", "unknown query parameter ", `the point after @ is "mark:`,
}

// explainUnknownRequest names the cause of such a refusal, since a Client sends only what its own release accepts.
func explainUnknownRequest(refusal *failure.Error) *failure.Error {
	for _, prefix := range unknownRequestPrefixes {
		if strings.HasPrefix(refusal.Message, prefix) {
			refusal.Message = "a node runs an earlier release, so repeat this call once every node is upgraded: " + refusal.Message
		}
	}
	return refusal
}
