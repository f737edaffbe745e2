package main

import (
	"cmp"
	"errors"
	"os"
	"reflect"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/failure"
	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/tools/fleetjob"
)

const (
	maxFleetConcurrency = 256
	// futureTimeMargin allows for a clock that is behind the cluster's.
	futureTimeMargin = time.Minute
)

func newFleetCommand() *cobra.Command {
	return newGroupCommand("fleet", "Mark or restore many tenants, and undo that",
		newFleetMarkCommand(), newFleetRestoreCommand(), newFleetUndoCommand())
}

func newFleetMarkCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "mark MARK",
		Short: "Give many tenants a mark",
		Long: `Give many tenants a mark, at the latest commit of each or at one time.

With --journal, repeating the command finishes an interrupted run, and "fleet undo" deletes its marks.`,
		Example: `  bilberry fleet mark pre-v42 --prefix crm- --expires-in 30d
  bilberry fleet mark pre-v42 --names tenants.txt --timestamp "10m ago" --journal mark.journal`,
		Args: checkArgumentCount,
	}
	flags, getLifetime := addFleetJobFlags(command), addMarkLifetimeFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		expiresIn, err := getLifetime()
		if err == nil {
			_, err = adminapi.ParseLifetime(expiresIn)
		}
		if err = cmp.Or(adminapi.ValidateMarkName(arguments[0]), err); err != nil {
			return err
		}
		flags.isForced = true // A mark destroys nothing.
		return flags.applyJob(command, fleetjob.Request{Kind: fleetjob.KindMark, MarkName: arguments[0], ExpiresIn: expiresIn})
	}
	return command
}

func newFleetRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore",
		Short: "Restore many tenants in place, to a time or a mark",
		Long: `Restore many tenants in place, to a time or a mark, and count the commits that this discards.

The journal fixes the tenants and the point. Repeating the command with it finishes an interrupted
run, and restores no tenant twice. "fleet undo" reverses the run. Without --journal, a new file in
the current directory is used.`,
		Example: `  bilberry fleet restore --prefix crm- --mark pre-v42 --dry-run
  bilberry fleet restore --prefix crm- --mark pre-v42 --journal rollback.journal --force
  bilberry fleet restore --journal rollback.journal --force`,
		Args: checkArgumentCount,
	}
	flags := addFleetJobFlags(command)
	command.Flags().BoolVar(&flags.isForced, "force", false, "confirm that the live databases are replaced")
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.applyJob(command, fleetjob.Request{Kind: fleetjob.KindRestore})
	}
	return command
}

func newFleetUndoCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "undo --journal FILE",
		Short: "Reverse a fleet restore, or delete the marks of a fleet mark",
		Long: `Reverse a fleet restore, or delete the marks of a fleet mark, also after an interrupted run.

Each restored tenant returns to its state just before the restore, which discards its commits since then.
Repeating the command finishes an interrupted undo.`,
		Example: `  bilberry fleet undo --journal rollback.journal --dry-run
  bilberry fleet undo --journal rollback.journal --force`,
		Args: checkArgumentCount,
	}
	flags := addFleetRunFlags(command)
	command.Flags().BoolVar(&flags.isForced, "force", false, "confirm that the live databases are replaced, or the marks deleted")
	cobra.CheckErr(command.MarkFlagRequired("journal"))
	command.RunE = func(command *cobra.Command, _ []string) error {
		return flags.runWithJournal(command, func(runner *fleetjob.Runner, journal *fleetjob.Journal) (fleetjob.Report, error) {
			if journal.GetJob() == nil {
				return fleetjob.Report{}, newUsageError("--journal %s is absent or empty, so no run has used it", flags.journalPath)
			}
			return runner.Undo(command.Context(), journal)
		})
	}
	return command
}

type fleetFlags struct {
	journalPath, namesPath string
	selection              fleetjob.Selection
	isDryRun, isForced     bool
	concurrency            int
	retryTimeout           time.Duration
}

func addFleetRunFlags(command *cobra.Command) *fleetFlags {
	flags := &fleetFlags{}
	addClusterFlags(command)
	command.ValidArgsFunction = cobra.NoFileCompletions
	command.Flags().StringVar(&flags.journalPath, "journal", "", "the `FILE` that records the run")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "only show what would happen to each tenant")
	command.Flags().IntVar(&flags.concurrency, "concurrency", 32, "work on `N` tenants at a time")
	command.Flags().DurationVar(&flags.retryTimeout, "retry-timeout", 2*time.Minute, "repeat a call for up to `DURATION` while a node is unavailable")
	return flags
}

func addFleetJobFlags(command *cobra.Command) *fleetFlags {
	flags := addFleetRunFlags(command)
	command.Flags().StringVar(&flags.selection.Prefix, "prefix", "", "select the tenants whose names start with `TEXT`")
	command.Flags().StringVar(&flags.namesPath, "names", "", "select the tenants that `FILE` names, one on each line")
	command.Flags().BoolVar(&flags.selection.IsAll, "all", false, "select every tenant")
	command.MarkFlagsMutuallyExclusive("prefix", "names", "all")
	setFlagCompletions(command, "prefix")
	addPointFlags(command)
	command.Flag("txid").Hidden = true
	return flags
}

// completeRequest adds the selection and the point to request, as far as the flags have them.
func (f *fleetFlags) completeRequest(command *cobra.Command, request *fleetjob.Request) error {
	if command.Flags().Changed("txid") {
		return newUsageError("a txid belongs to one tenant; pass --timestamp or --mark")
	}
	if command.Flags().Changed("prefix") && f.selection.Prefix == "" {
		return newUsageError("--prefix is empty; give it a value, or pass --all")
	}
	if request.Selection = f.selection; f.namesPath != "" {
		content, err := os.ReadFile(f.namesPath)
		if err == nil {
			request.Selection.Names, err = fleetjob.ParseNames(string(content))
		}
		if err != nil {
			return newUsageError("--names %s: %w", f.namesPath, err)
		}
	}
	for _, name := range []string{"timestamp", "mark"} {
		if flag := command.Flag(name); flag.Changed {
			request.PointText = "--" + name + " " + flag.Value.String()
		}
	}
	return nil
}

func hasSelection(request fleetjob.Request) bool { return !reflect.ValueOf(request.Selection).IsZero() }

// checkSameRequest refuses to resume recorded with other arguments. Those that request omits are not compared.
func (f *fleetFlags) checkSameRequest(request, recorded fleetjob.Request) error {
	if !hasSelection(request) {
		request.Selection = recorded.Selection
	}
	request.PointText, request.ExpiresIn = cmp.Or(request.PointText, recorded.PointText), cmp.Or(request.ExpiresIn, recorded.ExpiresIn)
	if reflect.DeepEqual(request, recorded) {
		return nil
	}
	return failure.Errorf(failure.Conflict, "--journal %s belongs to a `fleet %s` with other arguments, which its first line has; "+
		"repeat those to resume it, or name a new file", f.journalPath, recorded.Kind)
}

func planFleetJob(command *cobra.Command, runner *fleetjob.Runner, request fleetjob.Request) (fleetjob.Job, error) {
	point, err := parsePointFlags(command)
	switch {
	case err != nil:
	case !hasSelection(request):
		err = newUsageError("pass --prefix, --names or --all, or the --journal of an interrupted run")
	case request.Kind == fleetjob.KindRestore && point == (chain.Point{}):
		err = newUsageError("pass --timestamp or --mark")
	case point.Time != nil && time.Until(point.Time.AsTime()) > futureTimeMargin:
		err = newUsageError("--timestamp is %s, expected a time in the past", formatTime(point.Time.AsTime()))
	default:
		return runner.PlanJob(command.Context(), request, adminapi.NewPoint(point))
	}
	return fleetjob.Job{}, err
}

func (f *fleetFlags) applyJob(command *cobra.Command, request fleetjob.Request) error {
	if err := f.completeRequest(command, &request); err != nil {
		return err
	}
	if f.journalPath == "" && request.Kind == fleetjob.KindRestore && f.isForced && !f.isDryRun {
		f.journalPath = time.Now().UTC().Format("fleet-restore-20060102-150405.000") + ".journal"
		printNotice(command, "The journal is %s", f.journalPath)
	}
	return f.runWithJournal(command, func(runner *fleetjob.Runner, journal *fleetjob.Journal) (_ fleetjob.Report, err error) {
		if recorded := journal.GetJob(); recorded != nil {
			if err = f.checkSameRequest(request, recorded.Request); err == nil && recorded.Point.Timestamp != nil {
				printNotice(command, "The journal's time is %s", formatTime(*recorded.Point.Timestamp))
			}
		} else if job, planErr := planFleetJob(command, runner, request); planErr != nil {
			err = planErr
		} else {
			if runner.IsDryRun {
				journal = new(fleetjob.Journal)
			}
			err = journal.Begin(job)
		}
		if err != nil {
			return fleetjob.Report{}, err
		}
		return runner.Apply(command.Context(), journal)
	})
}

// runWithJournal prints the report of run, which is a dry run unless it is confirmed.
func (f *fleetFlags) runWithJournal(command *cobra.Command, run func(*fleetjob.Runner, *fleetjob.Journal) (fleetjob.Report, error)) (err error) {
	if f.concurrency < 1 || f.concurrency > maxFleetConcurrency {
		return newUsageError("--concurrency is %d, expected 1 to %d", f.concurrency, maxFleetConcurrency)
	}
	if f.retryTimeout <= 0 {
		return newUsageError("--retry-timeout is %s, expected more than zero", f.retryTimeout)
	}
	journal := new(fleetjob.Journal)
	if f.journalPath != "" {
		if journal, err = fleetjob.OpenJournal(f.journalPath); err != nil {
			return err
		}
	}
	defer func() { err = errors.Join(err, journal.Close()) }()
	report, err := run(&fleetjob.Runner{
		Connect:     func() (*client.Client, error) { return connectCluster(command) },
		Concurrency: f.concurrency, RetryTimeout: f.retryTimeout, IsDryRun: f.isDryRun || !f.isForced,
		OnProgress: newFleetProgressPrinter(command),
	}, journal)
	if err != nil {
		return err
	}
	if report.DryRun && !f.isDryRun {
		return newUsageError("%s\nPass --force to do it, or --dry-run to list the tenants", summarizeFleetReport(report))
	}
	return errors.Join(printResult(command, report, "%s", formatFleetReport(report)), findFleetFailure(report))
}
