package engine

import (
	"context"
	"slices"
	"sync"
	"time"
)

// sampleInterval is how often a running statement's timeout, request and heap are checked.
// The binding reports no growth of the heap, so a reservation can be exceeded for that long.
const sampleInterval = 10 * time.Millisecond

// monitor checks the limits of all running statements of a node, with one timer.
type monitor struct {
	mutex       sync.Mutex
	statements  []*statementContext
	isScheduled bool
}

// beginStatement must be followed by endStatement.
func (m *monitor) beginStatement(request context.Context, timeout time.Duration) *statementContext {
	statement := &statementContext{Context: request, deadline: time.Now().Add(timeout)}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	statement.monitorIndex, m.statements = len(m.statements), append(m.statements, statement)
	m.scheduleLocked()
	return statement
}

func (m *monitor) endStatement(statement *statementContext) {
	statement.endWithError(context.Canceled)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	lastIndex := len(m.statements) - 1
	last := m.statements[lastIndex]
	m.statements[statement.monitorIndex], last.monitorIndex = last, statement.monitorIndex
	m.statements = slices.Delete(m.statements, lastIndex, lastIndex+1)
}

func (m *monitor) scheduleLocked() {
	if !m.isScheduled && len(m.statements) > 0 {
		m.isScheduled = true
		time.AfterFunc(sampleInterval, m.checkStatements)
	}
}

func (m *monitor) checkStatements() {
	m.mutex.Lock()
	statements := slices.Clone(m.statements)
	m.isScheduled = false
	m.scheduleLocked()
	m.mutex.Unlock()
	now := time.Now()
	for _, statement := range statements {
		statement.checkLimits(now)
	}
}
