package operation

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"bilberry.dev/bilberry/internal/server/auth"
	"bilberry.dev/bilberry/internal/server/gateway"
)

func TestOperationTableEvictsOnlyTheOldestFinished(t *testing.T) {
	table, request := newOperationTable("node"), &gateway.Call{Endpoint: &gateway.Endpoint{}}
	running := table.addOperation(request)
	for range maxFinishedOperations + 10 {
		table.finishOperation(table.addOperation(request), nil, nil)
	}
	assert.Len(t, table.operations, maxFinishedOperations+1)
	assert.Same(t, running, table.findOperation(running.getState().ID))
}

func TestOneTokenEvictsOnlyItsOwnOperations(t *testing.T) {
	table := newOperationTable("node")
	finishOperation := func(name string) *operation {
		identity := auth.Identity{TokenID: name, Grant: auth.Grant{TenantName: name}}
		added := table.addOperation(&gateway.Call{Endpoint: &gateway.Endpoint{}, Credentials: gateway.Credentials{Identity: identity}})
		table.finishOperation(added, nil, nil)
		return added
	}
	quiet := finishOperation("quiet")
	for range 2 * maxFinishedOperations {
		finishOperation("busy")
	}
	require.Same(t, quiet, table.findOperation(quiet.getState().ID))
	require.Len(t, table.operations, maxFinishedOperations)
}
