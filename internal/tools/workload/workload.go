// Package workload generates the databases, transactions and tenant populations of the benchmarks.
// Everything is a function of a seed.
package workload

import (
	"fmt"
	"strings"
)

// Every transaction appends one row to the events table, which shows whether a restored database contains it.
const (
	createEventsSQL = "CREATE TABLE events (id INTEGER PRIMARY KEY, sequence INTEGER NOT NULL, payload TEXT NOT NULL)"
	insertEventSQL  = "INSERT INTO events (sequence, payload) VALUES (?, ?)"
)

// Statement is one SQL statement. Each argument is an int64 or a string.
type Statement struct {
	SQL       string
	Arguments []any
}

func newStatement(sql string, arguments ...any) Statement { return Statement{sql, arguments} }

// BuildEventQuery returns a query by primary key for the existing event that the non-negative selector maps to.
func BuildEventQuery(selector int64) Statement {
	return newStatement("SELECT * FROM events WHERE id = 1 + ? % (SELECT max(id) FROM events)", selector)
}

// Workload is a schema and a kind of transaction.
type Workload struct {
	Name     string
	PageSize int
	// HeldOut marks a workload that only evaluates finished work. Tuning must not use it.
	HeldOut bool
	// RateFactor scales the rates of a population, for transactions that are much larger than OLTP ones.
	RateFactor float64

	// tableSQL runs before the initial rows are inserted and indexSQL afterwards.
	tableSQL, indexSQL string
	// rowBytes is the approximate file size per initial row, indexes included.
	rowBytes   int64
	eventBytes int
	buildRow   func(g *generator, id int64) Statement
	// buildChanges returns the statements of a transaction other than its event.
	buildChanges func(g *generator) []Statement
}

// List returns every workload.
func List() []*Workload {
	return []*Workload{OLTP, appendOnly, indexed, queue, largeValues, search, documents, counters}
}

// Find returns the workload with name.
func Find(name string) (*Workload, error) {
	var names []string
	for _, candidate := range List() {
		if candidate.Name == name {
			return candidate, nil
		}
		names = append(names, candidate.Name)
	}
	return nil, fmt.Errorf("workload is %q, expected one of %s", name, strings.Join(names, ", "))
}

// TransactionBuilder builds the transactions of one tenant. It is not safe for concurrent use.
type TransactionBuilder struct {
	tenant    Tenant
	generator *generator
}

// NewTransactionBuilder returns a builder for tenant.
func NewTransactionBuilder(tenant Tenant) *TransactionBuilder {
	return &TransactionBuilder{tenant: tenant, generator: newGenerator(tenant.countRows())}
}

// Build returns the tenant's transaction number index, without BEGIN and COMMIT. Its event holds sequence.
func (b *TransactionBuilder) Build(index, sequence int64) []Statement {
	b.generator.source.Seed(b.tenant.Seed, uint64(index+1)*0x9e3779b97f4a7c15)
	statements := b.tenant.Workload.buildChanges(b.generator)
	return append(statements, newStatement(insertEventSQL, sequence, b.generator.drawText(b.tenant.Workload.eventBytes)))
}
