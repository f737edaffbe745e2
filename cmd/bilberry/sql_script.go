package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

// These bounds keep a request and its response far below the node's limits, whatever the script's size.
const (
	maxBatchStatements = 1000
	maxBatchBytes      = 256 << 10
)

// scriptRunner sends a script in batches on one stream, and stops at the first error.
type scriptRunner struct {
	stream    *client.Stream
	onResults func([]client.Result) error

	batch          []sqlscript.Statement
	batchBytes     int
	completedCount int
}

func runScript(ctx context.Context, command *cobra.Command, stream *client.Stream, script string) error {
	if err := cmp.Or(client.ValidateText(script), checkDumpErrors(script)); err != nil {
		return fmt.Errorf("no statement was run: %w", err)
	}
	printer := sqlResultPrinter{command: command, isQuiet: isLongScript(script)}
	runner := scriptRunner{stream: stream, onResults: printer.printResults}
	err := runner.runStatements(ctx, newScriptScanner(script))
	if runner.completedCount > 0 && exitCodes[failure.CodeOf(err)] == exitCodes[failure.Unavailable] {
		err = failure.Errorf(failure.OutcomeUnknown, "earlier statements may have committed: %w", err)
	}
	return errors.Join(err, printer.finishOutput(err == nil))
}

func newScriptScanner(script string) *sqlscript.Scanner {
	return sqlscript.NewScanner(strings.NewReader(script), len(script)+1)
}

func checkDumpErrors(script string) error {
	scanner := newScriptScanner(script)
	for scanner.Scan() {
		if err := scanner.Statement().CheckDumpError(); err != nil {
			return markUsageError(err)
		}
	}
	if err := scanner.Trailer().CheckDumpError(); err != nil {
		return markUsageError(err)
	}
	return nil
}

func isLongScript(script string) bool {
	count := 0
	for scanner := newScriptScanner(script); count <= maxVerboseStatements && scanner.Scan(); {
		count++
	}
	return count > maxVerboseStatements
}

func (r *scriptRunner) runStatements(ctx context.Context, scanner *sqlscript.Scanner) error {
	for scanner.Scan() {
		statement := scanner.Statement()
		if r.isBatchFull(statement) {
			if err := r.sendBatch(ctx); err != nil {
				return err
			}
		}
		r.batch, r.batchBytes = append(r.batch, statement), r.batchBytes+len(statement.Text)
	}
	if err := scanner.Err(); err != nil {
		return err
	}
	return r.sendBatch(ctx)
}

// isBatchFull ends a batch after a query, so that each query has the whole response limit.
func (r *scriptRunner) isBatchFull(next sqlscript.Statement) bool {
	return len(r.batch) > 0 && (len(r.batch) == maxBatchStatements || r.batchBytes+len(next.Text) > maxBatchBytes ||
		r.batch[len(r.batch)-1].HasKeyword("select", "with", "values"))
}

func (r *scriptRunner) sendBatch(ctx context.Context) error {
	results, err := r.stream.ExecuteBatch(ctx, convertEach(r.batch, func(statement sqlscript.Statement) client.Statement {
		return client.Statement{SQL: statement.Text}
	}))
	switch {
	case err == nil:
	case results == nil && r.completedCount == 0:
		return err
	case results == nil:
		return fmt.Errorf("statements from %d (line %d): %w", r.completedCount+1, r.batch[0].Line, err)
	case r.completedCount+len(r.batch) > 1:
		failed := r.batch[len(results)]
		err = fmt.Errorf("statement %d (line %d, %.60q): %w", r.completedCount+len(results)+1, failed.Line, failed.Text, err)
	}
	r.batch, r.batchBytes, r.completedCount = r.batch[:0], 0, r.completedCount+len(results)
	return errors.Join(err, r.onResults(results))
}
