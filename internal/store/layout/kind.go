// Package layout is the table of the kinds of objects in a store. docs/internals/format.md describes their content.
package layout

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// Mutability states how the content at a key may change.
type Mutability int

const (
	// Immutable content never changes, apart from the rewrite of a torn upload and the emptying of an old seal.
	Immutable Mutability = iota + 1
	// Register content is a record of package register, whose two copies end in ".0" and ".1".
	Register
	// Replaceable content is one object that a later PUT replaces.
	Replaceable
)

// CopyOrder is the phase in which an object is copied to another store. An object references only those of earlier phases.
type CopyOrder int

const (
	// NotCopied objects describe the store that holds them, or are temporary.
	NotCopied CopyOrder = iota + 1
	// CopyData has what records reference.
	CopyData
	// CopyRecords has the commit points.
	CopyRecords
	// CopyEvidence has what proves that a record has reached a version, or selects a record.
	CopyEvidence
	// CopyCaches has what only holds while the ETags of other objects are unchanged.
	CopyCaches
)

// CopyPhases lists the phases of an exact copy in order.
var CopyPhases = []CopyOrder{CopyData, CopyRecords, CopyEvidence, CopyCaches}

// DeletionRule is a set of facts, each of which allows the deletion of an object. Packages garbage and catalog prove them.
type DeletionRule int

// DeleteNever applies to what fences a delayed writer, or undoes the rollback of such an object.
const DeleteNever DeletionRule = 0

const (
	// DeleteUnreferenced needs a swap of the manifest that has removed the reference, and then gc_grace.
	DeleteUnreferenced DeletionRule = 1 << iota
	// DeleteCompacted needs the manifest of every tenant in the object to be compacted past it, and then gc_grace.
	DeleteCompacted
	// DeleteWithTenant needs the manifest of the object's tenant to be a tombstone that serves no fork.
	DeleteWithTenant
	// DeleteAged needs the object to be older than any call that reads it.
	DeleteAged
	// DeleteAnytime applies to caches and temporary objects.
	DeleteAnytime
	// DeleteWithCluster needs the bucket to be recovered as a new cluster.
	DeleteWithCluster
	// DeleteWithSource applies to a mirror, whose promotion removes the evidence and caches that its source lacks.
	DeleteWithSource
	// DeleteLeftover needs a recovery to have left the object, and the horizon of every tenant in it to have passed that.
	DeleteLeftover
	// DeleteMergedOrExpired needs a confirmed object of a higher level to have every record, or the last one to be past its retention.
	DeleteMergedOrExpired
)

// AllowsDeletion reports whether rule, a single one, is enough to delete an object of k.
func (k *Kind) AllowsDeletion(rule DeletionRule) bool {
	if rule == DeleteWithSource {
		return k.CopyOrder > CopyRecords
	}
	return k.Deletion&rule != 0
}

// Kind describes the objects of one key pattern. Kinds are compared by pointer.
type Kind struct {
	// Name is what `bilberry inspect` reports.
	Name string
	// Pattern has a * for each variable part of a key. That of a Register lacks the suffix of the copies.
	Pattern string
	// Envelope is the magic number of the content, inside the copy of a register. It is empty for plain JSON or no format.
	Envelope   string
	Mutability Mutability
	CopyOrder  CopyOrder
	Deletion   DeletionRule

	// otherPatterns match further forms of the key.
	otherPatterns []string
}

func (k *Kind) String() string { return k.Name }

// FormatKey returns Pattern with each * replaced by one of parts, formatted as by fmt.Sprint.
// With fewer parts it returns the prefix that ends before the next *.
func (k *Kind) FormatKey(parts ...any) string {
	literals := strings.Split(k.Pattern, "*")
	key := literals[0]
	for index, part := range parts {
		key += fmt.Sprint(part) + literals[index+1]
	}
	return key
}

// Matches reports whether key, which is relative to the store's prefix, has the form of k.
func (k *Kind) Matches(key string) bool {
	suffix := ""
	if k.Mutability == Register {
		suffix = ".[01]"
	}
	matchPattern := func(pattern string) bool {
		isMatch, _ := path.Match(pattern+suffix, key) // Every pattern of the table is well-formed.
		return isMatch
	}
	return matchPattern(k.Pattern) || slices.ContainsFunc(k.otherPatterns, matchPattern)
}

// ClassifyKey returns the kind of the object at key, or false for a key that no release writes.
func ClassifyKey(key string) (*Kind, bool) {
	for _, kind := range Kinds {
		if kind.Matches(key) {
			return kind, true
		}
	}
	return nil, false
}
