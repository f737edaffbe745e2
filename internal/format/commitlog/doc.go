// Package commitlog encodes what each commit has changed, and the bounds that let a search skip commits. No restore
// reads any of it, so bytes that do not decode stand for a commit of which nothing is known.
//
// # Commit summaries
//
// From format 5, the final record of a transaction may have a summary: the number of pages that it patched, and its
// changes. Log entries (package nodelog), history blocks (package segment) and a layer's table blocks (package
// layer) carry it. No restore reads it, and changes that do not decode mean that nothing is known. Numbers are
// varints, and a string starts with its length.
//
//	Encoding                  Fields
//	------------------------  ------------------------------------------------------------------------------------
//	Changes, at most 64 KiB   Flags: 1 if the schema changed, 2 if it has row counts, 8 if it lists all rewrites,
//	                          16 if any follow the flags, or 4 for an in-place restore, which only its parent txid
//	                          follows, and from format 6 the source's txid if that parent is a fork's origin.
//	                          Then for each table: its name; inserted × 2, plus 1 if its definition
//	                          changed; updated; deleted.
//
//	Rewrites                  The number of tables, and for each: its name; 1 if rows of this commit are missing,
//	                          plus 2 if earlier ones are; the number of ranges. Then for each range: its first key
//	                          minus the previous one's, modulo 2^64; its last key minus its first × 2, plus 1 if
//	                          other rows have taken the keys.
//
//	Summary column, the last  The number of distinct changes, and each as a string. Then for each transaction: 0
//	of a version 3 block      if it has no summary, or else the position of its changes, from 1, and its page
//	                          count.
//
//	Bounds                    Kinds; the limit of a commit; the limit of unlisted tables; then for each table, its
//	                          hash minus the previous one, and its limit.
//
// Rewrites are the written rows that may not have changed, including those of transactions since the previous commit
// that took no txid. A key is a rowid, or `commitlog.HashKey` of the primary key of a `WITHOUT ROWID` table.
//
// Bounds let a search skip commits. Each table block has them in the layer's index, with up to 512 tables. The
// layer's reference has them in `commit_bounds`, as unpadded base64, with up to 64. They are empty if nothing is
// known of any commit.
//
//	Term   Meaning
//	-----  -------------------------------------------------------------------------------------------------------
//	Kinds  The sum of those present: 1 nothing known, 2 no row counts, 4 schema changed, 8 schema unchanged
//	Limit  1 plus the highest sum of row counts in one commit, or 0 if there is none
//	Hash   The low 16 bits of the xxh3-64 of the name, with ASCII letters in lower case. The lowest hashes are
//	       listed.
package commitlog
