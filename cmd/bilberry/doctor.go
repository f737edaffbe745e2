package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/control/config"
	"bilberry.dev/bilberry/internal/control/storeguard"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/doctor"
)

// maxHealthyLagSeconds is the threshold of the BilberryBackupStalled alert.
const maxHealthyLagSeconds = 60

func newDoctorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "doctor",
		Short: "Check the store, its permissions, clocks, disks and the cluster",
		Long: `Check the store, its permissions, clocks, disks and the cluster.

--config checks what a node needs before it starts. --store checks only a store,
and --url only a running cluster. With none of them, the dev cluster is checked.
The store checks write and delete small objects under probes/.`,
		Example: `  bilberry doctor --config /etc/bilberry/node.yaml
  bilberry doctor --store s3://backups/production
  bilberry doctor --url https://node1.example.com:8443`,
		Args: checkArgumentCount,
		RunE: func(command *cobra.Command, _ []string) error { return printChecks(command, runDoctorChecks(command)) },
	}
	command.Flags().String("config", "", "a node's configuration `FILE`")
	addStoreFlag(command)
	addClusterFlags(command)
	command.MarkFlagsMutuallyExclusive("config", "store")
	command.MarkFlagsMutuallyExclusive("config", "store-ca-file")
	return command
}

func runDoctorChecks(command *cobra.Command) (checks []doctor.Check) {
	configPath := command.Flag("config").Value.String()
	hasStore := getFlagOrVariable(command, "store", "BILBERRY_STORE_URL") != ""
	hasURL := getFlagOrVariable(command, "url", "BILBERRY_URL") != ""
	usesDevCluster := configPath == "" && !hasStore && !hasURL
	if configPath != "" {
		checks = checkNodeConfiguration(command, configPath)
	} else if hasStore || usesDevCluster {
		store, err := openStore(command)
		checks = checkOpenedStore(command, store, err)
	}
	if hasURL || usesDevCluster {
		checks = append(checks, checkRunningCluster(command)...)
	}
	return checks
}

func checkNodeConfiguration(command *cobra.Command, path string) []doctor.Check {
	settings, err := config.Load(path, nil)
	checks := []doctor.Check{doctor.NewCheck("configuration", err, "valid")}
	if err != nil {
		return checks
	}
	checks = append(checks, doctor.CheckDisk(settings), doctor.CheckCertificate(settings))
	store, err := objectstore.Open(command.Context(), settings.StoreURL, settings.GetStoreOptions())
	storeChecks := checkOpenedStore(command, store, err)
	checks = append(checks, storeChecks...)
	if !storeChecks[0].OK { // The store cannot be reached.
		return checks
	}
	err = storeguard.CheckDataDirectory(command.Context(), settings, store)
	return append(checks, doctor.NewCheck("data_dir", err, "is unused, or belongs to this node and store"))
}

func checkOpenedStore(command *cobra.Command, store *objectstore.Client, openError error) []doctor.Check {
	if openError != nil {
		return []doctor.Check{{Name: "store", Detail: openError.Error()}}
	}
	return doctor.CheckStore(command.Context(), store)
}

func checkRunningCluster(command *cobra.Command) []doctor.Check {
	var fleet adminapi.Fleet
	cluster, err := connectCluster(command)
	startTime := time.Now()
	if err == nil {
		fleet, err = cluster.GetFleet(command.Context())
	}
	if err != nil {
		return []doctor.Check{{Name: "nodes", Detail: explainTLSError(err).Error()}}
	}
	var clockError, backupError error
	for _, node := range fleet.Nodes {
		if node.Error == "" {
			clockError = errors.Join(clockError, doctor.CompareClock(node.ID, node.Time, startTime, time.Now()))
		}
	}
	if fleet.UnprotectedCount > 0 || (len(fleet.Worst) > 0 && fleet.Worst[0].LagSeconds > maxHealthyLagSeconds) {
		backupError = errors.New(formatFleetSummary(fleet))
	}
	return []doctor.Check{
		checkNodeHealth(fleet.Nodes),
		doctor.NewCheck("node clocks", clockError, "agree with this machine's"),
		doctor.NewCheck("backups", backupError, "%s", formatFleetSummary(fleet)),
	}
}

// checkNodeHealth ignores a node that was drained and then stopped.
func checkNodeHealth(nodes []adminapi.FleetNode) doctor.Check {
	nodes = slices.DeleteFunc(slices.Clone(nodes), adminapi.FleetNode.IsDrainedAndStopped)
	var err error
	for _, node := range nodes {
		if problems := describeNodeProblems(node); problems != "" {
			err = errors.Join(err, fmt.Errorf("%s: %s", node.ID, problems))
		}
	}
	if waitingTenants := (adminapi.Fleet{Nodes: nodes}).ListWaitingTenants(); len(waitingTenants) > 0 {
		err = errors.Join(err, fmt.Errorf("waiting tenants: %s", strings.Join(waitingTenants, ", ")))
	}
	if !slices.ContainsFunc(nodes, func(node adminapi.FleetNode) bool { return !node.Draining }) {
		err = errors.Join(err, errors.New("every node is draining, so no tenant can be created"))
	}
	return doctor.NewCheck("nodes", err, "%d healthy", len(nodes))
}

func printChecks(command *cobra.Command, checks []doctor.Check) error {
	var rows [][]string
	failedCount := 0
	for _, check := range checks {
		outcome := "ok"
		if !check.OK {
			outcome = "FAILED"
			failedCount++
		}
		rows = append(rows, []string{outcome, check.Name, strings.ReplaceAll(check.Detail, "\n", "\n\t\t")})
	}
	err := printResult(command, map[string]any{"ok": failedCount == 0, "checks": checks}, "%s", formatTable(rows))
	if err == nil && failedCount > 0 {
		return fmt.Errorf("%d of %d checks failed", failedCount, len(checks))
	}
	return err
}
