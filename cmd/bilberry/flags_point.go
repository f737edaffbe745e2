package main

import (
	"strconv"
	"time"

	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/base/adminapi"
	"bilberry.dev/bilberry/internal/base/chain"
	"bilberry.dev/bilberry/internal/base/timestamp"
)

// addPointFlags adds --txid, --timestamp and --mark, which parsePointFlags reads.
func addPointFlags(command *cobra.Command) { addPrefixedPointFlags(command, "", "the state", "latest") }

func addPrefixedPointFlags(command *cobra.Command, prefix, usage, defaultName string) {
	// A string flag, because pflag's integer flags read "010" as octal.
	command.Flags().String(prefix+"txid", "", usage+" after transaction `N` (default: the "+defaultName+")")
	command.Flags().String(prefix+"timestamp", "",
		usage+" at `TIME`, such as \"2026-03-01 14:03:07 +01:00\" or \"10m ago\"")
	command.Flags().String(prefix+"mark", "", usage+" at the mark `NAME`")
	command.MarkFlagsMutuallyExclusive(prefix+"txid", prefix+"timestamp", prefix+"mark")
	setFlagCompletions(command, prefix+"mark")
	setFlagCompletions(command, prefix+"txid")
	setFlagCompletions(command, prefix+"timestamp")
}

// parsePointFlags returns the point that the flags select. An empty value is an
// error, so that an unset shell variable does not select the latest state.
func parsePointFlags(command *cobra.Command) (chain.Point, error) {
	return parsePrefixedPointFlags(command, "")
}

func parsePrefixedPointFlags(command *cobra.Command, prefix string) (chain.Point, error) {
	if txid, err := parseTxidFlag(command, prefix+"txid"); err != nil {
		return chain.Point{}, err
	} else if txid != nil {
		return chain.AtTxid(*txid), nil
	}
	if flag := command.Flag(prefix + "mark"); flag.Changed {
		return chain.Point{Mark: flag.Value.String()}, adminapi.ValidateMarkName(flag.Value.String())
	}
	instant, err := parseTimeFlag(command, prefix+"timestamp")
	if instant == nil {
		return chain.Point{}, err
	}
	return chain.AtTime(chain.TimeOf(*instant)), nil
}

// parseTimeFlag returns nil if the flag name is not set.
func parseTimeFlag(command *cobra.Command, name string) (*time.Time, error) {
	flag := command.Flag(name)
	if !flag.Changed {
		return nil, nil
	}
	instant, err := timestamp.Parse(flag.Value.String(), time.Now())
	if err != nil {
		return nil, markUsageError(err)
	}
	printNotice(command, "--%s %q is %s", flag.Name, flag.Value, formatTime(instant))
	return &instant, nil
}

// parseTxidFlag returns nil if the flag name is not set.
func parseTxidFlag(command *cobra.Command, name string) (*chain.Txid, error) {
	flag := command.Flag(name)
	if !flag.Changed {
		return nil, nil
	}
	txid, err := strconv.ParseUint(flag.Value.String(), 10, 64)
	if err != nil {
		return nil, newUsageError("--%s is %q, expected a non-negative integer", flag.Name, flag.Value)
	}
	return new(chain.Txid(txid)), nil
}
