package main

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"strconv"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/format/manifest"
	"bilberry.dev/bilberry/internal/server/client"
)

// addSettingFlags returns a function for the settings whose flags were given.
func addSettingFlags(command *cobra.Command, hasRetention bool) (getSettings func() (adminapi.TenantSettings, error)) {
	flags, retention := command.Flags(), new("")
	if hasRetention {
		retention = flags.String("retention", "", "keep each transaction restorable for this `DURATION`, such as 7d")
	}
	maxSize := flags.String("max-size", "", "refuse growth beyond this `SIZE`, such as 5GB or 512MiB, or none")
	maxForks := flags.String("max-forks", "", "refuse live forks beyond this `COUNT`, or default")
	addSwitch := func(name, usage string) func() *bool {
		value := flags.Bool(name, false, usage)
		return func() *bool {
			if !flags.Changed(name) {
				return nil
			}
			return value
		}
	}
	getQuotes := addSwitch("double-quoted-strings", "take an unknown name in double quotes for a string")
	getBlockWrites := addSwitch("block-writes", "refuse every write")
	getProtection := addSwitch("delete-protection", "refuse the deletion of the tenant")
	return func() (settings adminapi.TenantSettings, err error) {
		settings = adminapi.TenantSettings{
			Retention: *retention, DoubleQuotedStrings: getQuotes(), BlockWrites: getBlockWrites(), DeleteProtection: getProtection(),
		}
		if flags.Changed("max-size") {
			settings.MaxSizeBytes, err = parseMaxSize(*maxSize)
		}
		if flags.Changed("max-forks") && err == nil {
			settings.MaxForkCount, err = parseMaxForks(*maxForks)
		}
		return settings, cmp.Or(err, settings.Validate())
	}
}

func parseMaxSize(text string) (*int64, error) {
	if text == "none" {
		return new(int64(0)), nil
	}
	byteCount, err := humanize.ParseBytes(text)
	if err != nil || byteCount == 0 || byteCount > math.MaxInt64 {
		return nil, newUsageError("--max-size is %q, expected a size such as 5GB, or none", text)
	}
	return new(int64(byteCount)), nil
}

func parseMaxForks(text string) (*int, error) {
	if text == "default" {
		return new(adminapi.DefaultForkCount), nil
	}
	count, err := strconv.Atoi(text)
	if err != nil || count < 0 {
		return nil, newUsageError("--max-forks is %q, expected a count, or default", text)
	}
	return &count, nil
}

func formatDoubleQuotedStrings(settings adminapi.TenantSettings) string {
	if isAllowed := settings.DoubleQuotedStrings; isAllowed != nil && !*isAllowed {
		return "refused"
	}
	return "accepted"
}

// listLimitRows has a row for each limit that is set.
func listLimitRows(settings adminapi.TenantSettings) (rows [][]string) {
	if size := settings.MaxSizeBytes; size != nil && *size > 0 {
		rows = append(rows, []string{"Size limit", formatBytes(*size)})
	}
	if count := settings.MaxForkCount; count != nil {
		rows = append(rows, []string{"Fork limit", strconv.Itoa(*count)})
	}
	if isBlocked := settings.BlockWrites; isBlocked != nil && *isBlocked {
		rows = append(rows, []string{"Writes", "blocked"})
	}
	if isProtected := settings.DeleteProtection; isProtected != nil && *isProtected {
		rows = append(rows, []string{"Deletion", "refused"})
	}
	return rows
}

func newTenantSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set TENANT",
		Short: "Change a tenant's limits and settings",
		Long: fmt.Sprintf("Change a tenant's limits and settings. Those without a flag stay as they are.\n"+
			"By default, owner tokens may have %d live forks of a tenant, and nothing else is limited.", manifest.DefaultMaxForkCount),
		Example: `  bilberry tenant set shop --max-size 5GB --max-forks 10
  bilberry tenant set shop --block-writes --delete-protection
  bilberry tenant set shop --block-writes=false --max-size none
  bilberry tenant set shop --double-quoted-strings`,
		Annotations: map[string]string{acceptsIDAnnotation: "true"},
		Args:        checkArgumentCount,
	}
	getSettings := addSettingFlags(command, false)
	return bindClusterAction(command, func(ctx context.Context, cluster *client.Client, arguments []string) (commandOutput, error) {
		settings, err := getSettings()
		if err != nil {
			return commandOutput{}, err
		}
		if settings == (adminapi.TenantSettings{}) {
			return commandOutput{}, newUsageError(
				"no setting is given, expected --double-quoted-strings, --max-size, --max-forks, --block-writes or --delete-protection")
		}
		status, err := cluster.UpdateSettings(ctx, arguments[0], settings)
		text := formatTable(listLimitRows(status.Settings))
		if settings.DoubleQuotedStrings != nil {
			text = fmt.Sprintf("Double-quoted strings are %s in %s.\n%s", formatDoubleQuotedStrings(status.Settings), status.Name, text)
		}
		return commandOutput{value: status, text: cmp.Or(text, status.Name+" has the default limits.\n")}, err
	})
}
