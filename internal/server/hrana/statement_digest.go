package hrana

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"bilberry.dev/bilberry/internal/sqlite/engine"
)

// digestStatements identifies the statements of b and their arguments. The result is not zero.
func (b *requestBody) digestStatements() uint64 {
	hasher := xxh3.New() // It accepts every write.
	addValue := func(name string, value engine.Value) {
		_, _ = fmt.Fprintln(hasher, len(name), name, value.Type, value.Integer, value.Float, xxh3.Hash(value.Bytes))
	}
	addStatement := func(added statement) {
		_, _ = fmt.Fprintln(hasher, added.sql.id, xxh3.HashString(added.sql.text))
		for _, value := range added.Arguments {
			addValue("", value)
		}
		for _, named := range added.NamedArguments {
			addValue(named.Name, named.Value)
		}
	}
	for _, request := range append([]streamRequest{{steps: b.steps}}, b.requests...) {
		addStatement(request.statement)
		for _, step := range request.steps {
			addStatement(step.statement)
		}
	}
	return hasher.Sum64() | 1<<63
}
