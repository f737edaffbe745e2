package engine

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ncruces/go-sqlite3"
)

// Outside a transaction, DROP TABLE is a commit of its own. Running the foreign-key actions there would delete the
// child rows of a table rebuild, and skipping them would commit orphans, so the drop of a referenced row is refused.

// sharedPragmaTimeout bounds how long a sharedPragma stays off, in case its client never turns it on again.
const sharedPragmaTimeout = 5 * time.Minute

// sharedPragma is the latest PRAGMA foreign_keys=OFF whose session has run only pragmas since. It applies to DROP TABLE in
// each session of its client, because drizzle-kit push, prisma db push and connection pools send each statement on another stream.
type sharedPragma struct{ latest atomic.Pointer[unusedPragma] }

type unusedPragma struct {
	clientID   string
	expiryTime time.Time
}

func (p *sharedPragma) turnOff(clientID string) {
	p.latest.Store(&unusedPragma{clientID, time.Now().Add(sharedPragmaTimeout)})
}

func (p *sharedPragma) reset(clientID string) {
	if latest := p.latest.Load(); latest != nil && latest.clientID == clientID {
		p.latest.CompareAndSwap(latest, nil)
	}
}

func (p *sharedPragma) isOff(clientID string) bool {
	latest := p.latest.Load()
	return latest != nil && latest.clientID == clientID && time.Now().Before(latest.expiryTime)
}

// SetClientID precedes the first statement. Sessions with the same clientID share an unused PRAGMA foreign_keys=OFF.
func (s *Session) SetClientID(clientID string) { s.clientID = clientID }

// checkParentDrop precedes the drop of table outside a transaction, with foreign keys on.
func (s *Session) checkParentDrop(table string) error {
	c := s.connection
	if c.current.writesTemp && !c.current.writesMain || s.database.foreignKeysPragma.isOff(s.clientID) {
		return nil
	}
	keys, err := listForeignKeys(c.visitRows)
	if err != nil {
		return err
	}
	for _, key := range keys {
		if key.parent != foldName(table) || key.child == key.parent || slices.Contains(key.parentColumns, "") {
			continue
		}
		err := c.visitRows("SELECT 1 FROM "+key.buildJoin("JOIN")+" LIMIT 1", func([]string) error { return newDroppedParentError(key) })
		if err != nil {
			return err
		}
	}
	return nil
}

func newDroppedParentError(key *foreignKey) error {
	return newError(resultCodeNames[sqlite3.CONSTRAINT], "FOREIGN KEY constraint failed: rows of %.100q refer to the dropped table %.100q. "+
		"To run its ON DELETE actions, delete its rows first. To rebuild it, drop and recreate it in one transaction, "+
		"or send PRAGMA foreign_keys=OFF first", key.child, key.parent)
}
