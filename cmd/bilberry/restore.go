package main

import (
	"context"
	"fmt"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/backup/mirror"
	"bilberry.dev/bilberry/internal/backup/restore"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/store/catalog"
	"bilberry.dev/bilberry/internal/store/objectstore"
)

// restoreMemoryLimit makes the garbage collector keep the process under 1 GB.
const restoreMemoryLimit = 800 << 20

// restoreReceipt is the result of the restore command. Keys are relative to the bucket.
type restoreReceipt struct {
	Txid       chain.Txid       `json:"txid"`
	Timestamp  time.Time        `json:"timestamp"`
	Checksum   chain.Checksum   `json:"checksum"`
	Size       int64            `json:"size"`
	Generation string           `json:"generation"`
	Objects    []restore.Object `json:"objects"`
	Warnings   []string         `json:"warnings,omitempty"`
	// CompleteThrough is the time through which the store proves that no commit is missing.
	CompleteThrough time.Time `json:"complete_through"`
	// Sealed is false if the tenant may have commits after CompleteThrough.
	Sealed bool `json:"sealed"`
}

type restoreFlags struct {
	output        string
	force, dryRun bool
	branch        uint64
}

func newRestoreCommand() *cobra.Command {
	var flags restoreFlags
	command := &cobra.Command{
		Use:   "restore TENANT --output FILE",
		Short: "Restore a tenant to a SQLite file from the object store alone",
		Long: `Restore a tenant to a SQLite file. It needs no running node, only read access to the store.

The file is byte-identical to the database at the selected transaction. It appears only
after its checksum is verified; after a failure there is no output file. The result states
the time through which the store proves that no commit is missing.

TENANT is a name, or id:ID for a deleted tenant whose name has been reused;
"bilberry tenant list --deleted" shows the id.`,
		Example: `  bilberry restore shop --store s3://backups/production --output shop.db
  bilberry restore shop --timestamp "10m ago" --output shop.db --force
  bilberry restore shop --txid 1042 --dry-run --json`,
		Args:              checkArgumentCount,
		ValidArgsFunction: completeStoredTenant,
		RunE:              func(command *cobra.Command, arguments []string) error { return flags.runRestore(command, arguments[0]) },
	}
	command.Flags().StringVarP(&flags.output, "output", "o", "", "write the database to `FILE`")
	command.Flags().BoolVar(&flags.force, "force", false, "replace an existing output file")
	command.Flags().BoolVar(&flags.dryRun, "dry-run", false, "resolve the point and list the objects, without verifying them or writing a file")
	command.Flags().Uint64Var(&flags.branch, "branch", 0, "read the branch `NUMBER` that a mirror keeps of points which its source has lost")
	addStoreFlag(command)
	addPointFlags(command)
	return command
}

func (f restoreFlags) checkOutput() error {
	switch {
	case f.dryRun:
		return nil
	case f.output == "":
		return newUsageError("--output must name a file, unless --dry-run is set")
	}
	return checkDatabaseOutputPath(f.output, f.force)
}

func (f restoreFlags) runRestore(command *cobra.Command, name string) error {
	point, err := parsePointFlags(command)
	if err != nil {
		return err
	}
	if err := f.checkOutput(); err != nil {
		return err
	}
	store, clocks, err := openStoreWithClocks(command)
	if err != nil {
		return err
	}
	debug.SetMemoryLimit(min(debug.SetMemoryLimit(-1), restoreMemoryLimit))
	receipt, err := f.restoreTenant(command, store, clocks, name, point)
	if err != nil {
		return convertErrorKey(store, catalog.ExplainNameReuse(command.Context(), store, name, point, err))
	}
	return f.printReceipt(command, name, point, receipt)
}

// openStoreWithClocks is openStore, and also returns the clock that the store's responses show.
func openStoreWithClocks(command *cobra.Command) (*objectstore.Client, restore.Clocks, error) {
	var storeTime atomic.Int64
	store, err := openStoreWithOptions(command, objectstore.Options{
		OnServerTime: func(_, _, server time.Time) { storeTime.Store(int64(chain.TimeOf(server))) },
	})
	return store, restore.Clocks{Store: func() chain.Time { return chain.Time(storeTime.Load()) }}, err
}

// A database below smallDatabaseBytes starts with smallReadCount connections. The search for the end of
// its stream would open 32, and each keeps a port for a minute after the process ends.
const (
	smallDatabaseBytes = 64 << 20
	smallReadCount     = 6
	maxSmallReadWait   = 300 * time.Millisecond
)

func openBackup(ctx context.Context, store objectstore.Store, clocks restore.Clocks, name string) (*restore.Reader,
	error) {
	tenant, err := resolveTenant(ctx, store, name)
	if err != nil {
		return nil, err
	}
	reader, err := restore.Open(ctx, store, tenant)
	if err != nil {
		return nil, fmt.Errorf("restore %q: %w", name, err)
	}
	current := reader.Manifest()
	pageCount := max(current.Compacted.PageCount, current.Owner.Start.PageCount)
	if int64(pageCount)*int64(current.PageSize) < smallDatabaseBytes {
		reader = restore.NewReader(objectstore.LimitReads(store, smallReadCount, maxSmallReadWait), current, nil)
	}
	reader.UseClocks(clocks)
	return reader, nil
}

func (f restoreFlags) restoreTenant(
	command *cobra.Command, store objectstore.Store, clocks restore.Clocks, name string, point chain.Point,
) (restoreReceipt, error) {
	ctx, stopProgressBar := startProgressBar(command)
	defer stopProgressBar()
	if command.Flags().Changed("branch") {
		id, err := resolveTenant(ctx, store, name)
		if err == nil {
			store, err = mirror.OpenBranch(ctx, store, id, f.branch)
		}
		if err != nil {
			return restoreReceipt{}, err
		}
	}
	reader, err := openBackup(ctx, store, clocks, name)
	if err != nil {
		return restoreReceipt{}, err
	}
	// The second check covers a file that was created or opened during a long restore.
	result, err := reader.ToFile(ctx, point, f.output, restore.Options{DryRun: f.dryRun, BeforeRename: f.checkOutput})
	if err != nil {
		return restoreReceipt{}, restore.BoundCandidates(err, restore.UnknownLastTxid)
	}
	// The output is exact and in place, so a failure here only weakens the receipt.
	completeness, err := reader.FindCompleteness(ctx)
	if err != nil {
		completeness.Through, result.Warnings = result.Position.Time-1, append(result.Warnings, err.Error())
	}
	return newRestoreReceipt(store, result, completeness), nil
}

func newRestoreReceipt(store objectstore.Store, result restore.Result, completeness restore.Completeness) restoreReceipt {
	for index, object := range result.Objects {
		result.Objects[index].Key = store.BucketKey(object.Key)
	}
	position := result.Position
	return restoreReceipt{
		Txid: position.Txid, Timestamp: position.Time.AsTime(), Checksum: position.Checksum,
		Size: int64(position.PageCount) * int64(result.PageSize), Generation: result.Generation,
		Objects: result.Objects, Warnings: result.Warnings,
		CompleteThrough: completeness.Through.AsTime(), Sealed: completeness.IsSealed,
	}
}

func (f restoreFlags) printReceipt(command *cobra.Command, name string, point chain.Point, receipt restoreReceipt) error {
	if isJSONOutput(command) {
		return printJSON(command, receipt)
	}
	if point == (chain.Point{}) && !receipt.Sealed {
		receipt.Warnings = append(receipt.Warnings,
			fmt.Sprintf("commits after %s may be missing, because the tenant is still served or followed, or its node has crashed",
				formatTime(receipt.CompleteThrough)))
	}
	for _, warning := range receipt.Warnings {
		command.PrintErrln("bilberry: warning:", warning)
	}
	rows := [][]string{
		{"Txid", fmt.Sprint(receipt.Txid)}, {"Commit time", formatTime(receipt.Timestamp)},
		{"Complete through", formatTime(receipt.CompleteThrough)},
		{"Checksum", receipt.Checksum.String()}, {"Size", formatBytes(receipt.Size)}, {"Objects", fmt.Sprint(len(receipt.Objects))},
	}
	if !f.dryRun {
		return printResult(command, receipt, "Restored %s to %s\n%s", name, f.output, formatTable(rows))
	}
	for _, object := range receipt.Objects {
		rows = append(rows, []string{"  " + string(object.Kind), object.Key})
	}
	return printResult(command, receipt, "Would restore %s\n%s", name, formatTable(rows))
}

// convertErrorKey makes the object key in err relative to the bucket.
func convertErrorKey(store objectstore.Store, err error) error {
	converted := failure.From(restore.UseBucketKey(store, err))
	if converted.Key != "" {
		converted.Key = store.BucketKey(converted.Key)
	}
	return converted
}

// resolveTenant accepts a name or "id:ID". No name contains a colon.
func resolveTenant(ctx context.Context, store objectstore.Store, argument string) (id chain.TenantID, err error) {
	text, isID := strings.CutPrefix(argument, "id:")
	if !isID {
		return catalog.ResolveName(ctx, store, argument)
	}
	err = id.UnmarshalText([]byte(text))
	return id, markUsageError(err)
}
