package engine

import (
	"context"
	"maps"
	"slices"

	"github.com/ncruces/go-sqlite3"
)

// A session whose only state is settings does not hold a connection between statements. It parks the connection,
// which then counts as idle: it reserves no memory, and the HeapBudget may close it to reclaim its page cache.

// pragmaAssignment is a value for a pragma with the policy pragmaSetting or pragmaConnection. The texts are lower case.
type pragmaAssignment struct{ schema, name, value string }

// applyAssignment lets the current statement, which is known to be valid, set its pragma. SQLite does that while
// it compiles sql, before it has seen the end of the text, so the authorizer suppressed it the first time.
func (s *Session) applyAssignment(sql string) error {
	c := s.connection
	keyword, assignment := c.current.keyword, c.current.assignment
	finalizeStatement(c.current.sqlite)
	c.sqlite.SetInterrupt(context.Background()) // Once it has taken effect, it must not fail.
	if _, err := c.prepare(sql, keyword, true); err != nil {
		return err
	}
	switch {
	case pragmaPolicies[assignment.name] == pragmaSetting && len(assignment.value) <= maxSettingBytes && assignment.schema != "temp":
		s.recordSetting(assignment.name, assignment.value)
	case assignment.name == deferForeignKeysPragmaName:
		c.isRetired = true // mayDeferForeignKeys keeps the connection until SQLite has turned the pragma off.
	default:
		c.hasSessionState = true
	}
	s.applyForeignKeyPragma(assignment)
	return nil
}

// recordSetting notes that the session has set the pragma name, which has the policy pragmaSetting.
func (s *Session) recordSetting(name, value string) {
	if s.settings == nil {
		s.settings = map[string]string{}
	}
	s.settings[name] = value
}

// applySettings repeats the settings of a session on a connection that has none.
func (c *connection) applySettings(settings map[string]string) error {
	lacksSettings := c.lacksSettings
	if c.lacksSettings = false; !lacksSettings || len(settings) == 0 {
		return nil
	}
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		if err := c.executeInternal("PRAGMA " + name + "=" + sqlite3.Quote(settings[name])); err != nil {
			return err
		}
	}
	return nil
}

// parkConnection keeps c for session. It first closes the pool's other parked connections if the idle ones
// exceed their limit, so that large caches do not displace the connections of other Databases.
func (p *pool) parkConnection(session *Session, c *connection) {
	c.idleBytes = c.files.watchdog.stopCharging(c.files.watchdog.measureHeap())
	if c.idleBytes > p.budget.maxIdleBytes/2 {
		c.close()
		return
	}
	for p.budget.idleBytes.Load()+p.budget.getIdleCharge(c) > p.budget.maxIdleBytes {
		other := p.takeAnyParked()
		if other == nil {
			break
		}
		other.close()
	}
	p.mutex.Lock()
	if p.parked == nil {
		p.parked = map[*Session]*connection{}
	}
	p.parked[session] = c
	p.budget.idleBytes.Add(p.budget.getIdleCharge(c))
	p.mutex.Unlock()
	p.budget.evictIdle()
}

// takeParked returns the session's parked connection, or nil.
func (s *Session) takeParked() *connection {
	if len(s.settings) == 0 {
		return nil
	}
	p := &s.database.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.takeParkedLocked(s)
}

func (p *pool) takeAnyParked() *connection {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for session := range p.parked {
		return p.takeParkedLocked(session)
	}
	return nil
}

func (p *pool) takeParkedLocked(session *Session) *connection {
	c := p.parked[session]
	if c != nil {
		delete(p.parked, session)
		p.budget.idleBytes.Add(-p.budget.getIdleCharge(c))
	}
	return c
}
