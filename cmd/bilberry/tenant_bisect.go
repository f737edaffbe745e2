package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cenkalti/backoff/v5"
	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
)

// bisectRetryTimeout outlasts a failover.
const bisectRetryTimeout = 10 * time.Second

func newTenantBisectCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bisect TENANT SQL",
		Short: "Find the commit at which a query's answer changed",
		Long: `Find the commit at which a query's answer became what it is at the end of a range.

The range defaults to the restorable history. An answer is the query's columns and rows in
their order, or a SQL error such as "no such table". Only some commits are read, so if the
answer changed several times the result is one of the changes. Choose a query that ordinary
writes do not affect.`,
		Example: `  bilberry tenant bisect shop "SELECT total FROM orders WHERE id = 7"
  bilberry tenant bisect shop "SELECT count(*) > 1000 FROM orders" --from-timestamp "2h ago"`,
		Args: checkArgumentCount,
	}
	addPrefixedPointFlags(command, "from-", "start with the state", "oldest")
	addPrefixedPointFlags(command, "to-", "end with the state", "latest")
	return bindClusterAction(command, func(
		ctx context.Context, cluster *client.Client, arguments []string,
	) (commandOutput, error) {
		search := bisection{cluster: cluster, tenant: arguments[0], query: arguments[1]}
		ranges, err := search.selectRanges(ctx, command)
		if err != nil {
			return commandOutput{}, err
		}
		report, err := search.searchRanges(ctx, ranges)
		return commandOutput{value: report, text: formatBisectReport(report)}, err
	})
}

// bisection runs one query at past points of a tenant.
type bisection struct {
	cluster       *client.Client
	tenant, query string
}

// selectRanges returns the restorable txids between the bounds that the flags give. There is at least one.
func (b bisection) selectRanges(ctx context.Context, command *cobra.Command) (txidRanges, error) {
	from, err := b.resolveBound(ctx, command, "from-", 0)
	if err != nil {
		return nil, err
	}
	to, err := b.resolveBound(ctx, command, "to-", math.MaxInt64)
	if err != nil {
		return nil, err
	}
	if from > to {
		return nil, newUsageError("the range starts at txid %d, after its end at txid %d", from, to)
	}
	status, err := b.cluster.GetStatusIncludingDeleted(ctx, b.tenant)
	if err == nil && status.BackupTxid < min(to, status.CommitTxid) {
		// Resolving the latest point waits for its backup, so that the range includes every commit so far.
		if _, err = b.cluster.ResolvePoint(ctx, b.tenant, chain.Point{}); err == nil {
			status, err = b.cluster.GetStatusIncludingDeleted(ctx, b.tenant)
		}
	}
	var ranges txidRanges
	// A bound that has resolved before the retained history is a mark.
	for prefix, txid := range map[string]chain.Txid{"from-": from, "to-": to} {
		isSet := command.Flags().Changed(prefix+"mark") || command.Flags().Changed(prefix+"txid")
		if isSet && len(status.Restorable) > 0 && txid < status.Restorable[0].FromTxid {
			ranges = append(ranges, adminapi.Range{FromTxid: txid, ToTxid: txid})
		}
	}
	slices.SortFunc(ranges, func(a, b adminapi.Range) int { return cmp.Compare(a.FromTxid, b.FromTxid) })
	ranges = append(slices.Compact(ranges), txidRanges(status.Restorable).clipRanges(from, to)...)
	if err == nil && len(ranges) == 0 {
		err = failure.Errorf(failure.NotBackedUp, "tenant %q has no restorable txid in the range", b.tenant)
	}
	return ranges, err
}

func (b bisection) resolveBound(
	ctx context.Context, command *cobra.Command, flagPrefix string, defaultTxid chain.Txid,
) (chain.Txid, error) {
	point, err := parsePrefixedPointFlags(command, flagPrefix)
	if err != nil || point == (chain.Point{}) {
		return defaultTxid, err
	}
	receipt, err := b.cluster.ResolvePoint(ctx, b.tenant, point)
	return receipt.Txid, err
}

func (b bisection) searchRanges(ctx context.Context, ranges txidRanges) (bisectReport, error) {
	count := ranges.countTxids()
	report := bisectReport{FromTxid: ranges.getTxid(0), ToTxid: ranges.getTxid(count - 1), PointCount: count, ReadCount: 1}
	var err error
	if report.Answer, err = b.readAnswer(ctx, report.ToTxid); err != nil {
		return report, err
	}
	var previous queryAnswer
	index, err := findChange(count, func(index int) (bool, error) {
		report.ReadCount++
		answer, err := b.readAnswer(ctx, ranges.getTxid(index))
		if answer.isEqual(report.Answer) {
			return false, err
		}
		previous = answer
		return true, err
	})
	if index < 0 {
		return report, err
	}
	if report.Before, err = b.confirmAnswer(ctx, ranges.getTxid(index), previous); err != nil {
		return report, err
	}
	report.ForkCommand = formatForkCommand(b.tenant, report.Before.Txid)
	report.After, err = b.confirmAnswer(ctx, ranges.getTxid(index+1), report.Answer)
	return report, err
}

// confirmAnswer repeats the query, so that a nondeterministic one is not reported as a change.
func (b bisection) confirmAnswer(ctx context.Context, txid chain.Txid, expected queryAnswer) (*answeredPoint, error) {
	answer, err := b.readAnswer(ctx, txid)
	if err != nil {
		return nil, err
	}
	if !answer.isEqual(expected) {
		return nil, newUsageError("the query gave two answers at txid %d; remove random() and the current time from it", txid)
	}
	receipt, err := b.cluster.ResolvePoint(ctx, b.tenant, chain.AtTxid(txid))
	return &answeredPoint{Receipt: receipt, Answer: answer}, err
}

// readAnswer accepts only SQLITE_ERROR as an answer. Other codes can depend on load, limits or the store.
func (b bisection) readAnswer(ctx context.Context, txid chain.Txid) (queryAnswer, error) {
	return backoff.Retry(ctx, func() (queryAnswer, error) {
		result, err := b.cluster.ExecuteSQL(ctx, client.FormatDatabaseName(b.tenant, chain.AtTxid(txid)), b.query)
		if err == nil {
			return queryAnswer{result: client.Result{Columns: result.Columns, Rows: result.Rows}}, nil
		}
		code := failure.CodeOf(err)
		if code == "SQLITE_ERROR" {
			return queryAnswer{sqlError: err.Error()}, nil
		}
		if err = fmt.Errorf("the query failed at txid %d: %w", txid, err); exitCodes[code] != exitCodes[failure.Unavailable] {
			err = backoff.Permanent(err)
		}
		return queryAnswer{}, err
	}, backoff.WithMaxElapsedTime(bisectRetryTimeout))
}
