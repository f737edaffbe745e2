package undo_test

import (
	"fmt"
	"testing"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/sqlite/engine/enginetest"
	"bilberry.dev/bilberry/internal/testsupport/knownbug"
)

func (d *tenant) compareRows(sql, expected string) error {
	if actual := d.query(sql); actual != expected {
		return fmt.Errorf("the rows are %q, expected %q", actual, expected)
	}
	return nil
}

func TestRevertKeepsALaterWriteOfTheSameValue(t *testing.T) {
	d := openTenant(t, enginetest.Options{}, "CREATE TABLE u(id INTEGER PRIMARY KEY, plan); INSERT INTO u VALUES (1, 'pro'), (2, 'pro'); CREATE TABLE log(event)")
	mistake := d.commit("UPDATE u SET plan = 'free'")
	d.commit("UPDATE u SET plan = 'free' WHERE id = 2; INSERT INTO log VALUES ('downgrade')")
	d.revert(mistake, adminapi.RevertRequest{OnConflict: "skip"})
	knownbug.ExpectFailure(t, "t193", `are "'pro'; 'pro'"`, d.compareRows("SELECT plan FROM u ORDER BY id", "'pro'; 'free'"))
}

func TestRevertGivesNoRowToAnotherParentOutsideTheRevertedRows(t *testing.T) {
	d := openTenant(t, enginetest.Options{}, family)
	mistake := d.commit("DELETE FROM c WHERE p = 2")
	d.commit("DELETE FROM p WHERE id = 2")
	d.commit("INSERT INTO p(code) VALUES ('other')")
	d.revert(mistake, adminapi.RevertRequest{OnConflict: "skip"})
	knownbug.ExpectFailure(t, "t194", `are "20"`, d.compareRows("SELECT c.id FROM c JOIN p ON p.id = c.p WHERE code = 'other'", ""))
}
