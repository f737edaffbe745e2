package model

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/ncruces/go-sqlite3"

	"bilberry.dev/bilberry/internal/tools/checker/history"
)

// State is a database content, defined by the writes that lead to it. The zero State is the
// empty database. Forks and in-place restores continue from older states, so states form a tree.
type State struct {
	// IsHashRequired makes Replay set ContentHash.
	IsHashRequired bool
	ContentHash    string
	// IsSummaryRequired makes Replay set Summary, which describes the last write.
	IsSummaryRequired bool
	Summary           history.Summary
	// AreRowHashesRequired makes Replay set RowHashes.
	AreRowHashesRequired bool
	RowHashes            map[RowKey]string
	Notes                Notes

	// write is zero if isUndo is set.
	write    history.LedgerRow
	isUndo   bool
	parent   *State
	children []*State
}

// AddWrite returns the state after write.
func (s *State) AddWrite(write history.LedgerRow) *State {
	child := &State{Notes: s.Notes.applyWrite(write.OperationID), write: write, parent: s}
	s.children = append(s.children, child)
	return child
}

// AddUndo returns the state after a transaction that changes only NoteTable, to notes.
func (s *State) AddUndo(notes Notes) *State {
	child := &State{Notes: notes, isUndo: true, parent: s}
	s.children = append(s.children, child)
	return child
}

// GetLedger returns the expected result of LedgerQuery.
func (s *State) GetLedger() (ledger []history.LedgerRow) {
	for state := s; state.parent != nil && len(ledger) < LedgerLength; state = state.parent {
		if !state.isUndo {
			ledger = append(ledger, state.write)
		}
	}
	return ledger
}

// Replay runs every write of the tree at root, which is the empty database.
func Replay(root *State) error {
	connection, err := sqlite3.Open(":memory:")
	if err != nil {
		return err
	}
	defer connection.Close()
	return replaySubtree(connection, root)
}

func replaySubtree(connection *sqlite3.Conn, state *State) (err error) {
	if state.IsHashRequired {
		if state.ContentHash, _, err = hashContent(connection, "main"); err != nil {
			return err
		}
	}
	if state.AreRowHashesRequired {
		if state.RowHashes, err = readRowHashes(connection); err != nil {
			return err
		}
	}
	for index, child := range state.children {
		replay := replayBranch
		if index == len(state.children)-1 {
			replay = replayWrite
		}
		if err := replay(connection, child); err != nil {
			return err
		}
	}
	return nil
}

// replayBranch is replayWrite followed by a rollback to the parent's content.
func replayBranch(connection *sqlite3.Conn, state *State) error {
	if err := connection.Exec("SAVEPOINT branch"); err != nil {
		return err
	}
	if err := replayWrite(connection, state); err != nil {
		return err
	}
	return connection.Exec("ROLLBACK TO branch; RELEASE branch")
}

func replayWrite(connection *sqlite3.Conn, state *State) (err error) {
	statements := BuildWrite(state.write.OperationID, strconv.FormatInt(state.write.Txid, 10))
	if state.isUndo {
		statements = state.parent.Notes.listStatements(state.Notes)
	}
	if state.IsSummaryRequired {
		state.Summary, err = summarizeWrite(connection, statements)
	} else {
		err = connection.Exec(strings.Join(statements, ";"))
	}
	if err != nil {
		return fmt.Errorf("replay operation %d as txid %d: %w", state.write.OperationID, state.write.Txid, err)
	}
	return replaySubtree(connection, state)
}
