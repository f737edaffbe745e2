package main

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"regexp"
	"strings"
	"unicode/utf8"

	"github.com/ergochat/readline"
	"github.com/spf13/cobra"

	"bilberry.dev/bilberry/internal/server/client"
	"bilberry.dev/bilberry/internal/sqlite/engine"
	"bilberry.dev/bilberry/internal/sqlite/sqlscript"
)

var (
	quitPattern     = regexp.MustCompile(`(?i)^\s*\.?(quit|exit)[\s;]*$`)
	rollbackPattern = regexp.MustCompile(`(?i)^\s*rollback(\s+transaction)?[\s;]*$`)
)

// A statement is cancelled by abandoning its request, which loses the response and the stream.
var errEntryCancelled = errors.New("cancelled; an open transaction is abandoned, and a commit may have completed")

// The line editor replaces each invalid byte, so nothing tells it from a typed U+FFFD.
var errReplacedCharacter = errors.New("the entry has U+FFFD or a byte that is not UTF-8; set the terminal to UTF-8, or write char(65533)")

var errPromptInterrupted = errors.New("interrupted by a signal")

// promptState is the transaction in which the user expects the next entry to run.
type promptState uint8

const (
	stateAutocommit promptState = iota
	stateInTransaction
	// stateUnstarted follows a failed entry that would have left a transaction open, but did not.
	stateUnstarted
)

// runPrompt runs each complete entry until the input ends.
func runPrompt(command *cobra.Command, stream *client.Stream, tenant string) error {
	// A wrong tenant, token or URL fails before the first prompt.
	if _, err := stream.ExecuteBatch(command.Context(), []client.Statement{{SQL: "SELECT 1"}}); err != nil {
		return err
	}
	editor, err := openLineEditor(command)
	if err != nil {
		return err
	}
	defer func() { _ = editor.Close() }()
	// SIGINT no longer ends the command's context, nor the process between two entries.
	signal.Ignore(os.Interrupt)
	signal.Notify(make(chan os.Signal, 1), os.Interrupt)
	command.PrintErrln(promptHelp)
	for state := stateAutocommit; command.Context().Err() == nil; {
		script, err := readEntry(command.Context(), editor, tenant+"> ")
		switch {
		case errors.Is(err, readline.ErrInterrupt):
			continue
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
		ctx, stop := signal.NotifyContext(command.Context(), os.Interrupt)
		if state = runEntry(ctx, command, stream, script, state); ctx.Err() != nil {
			err = editor.discardInput()
		}
		if stop(); err != nil {
			return err
		}
	}
	return context.Cause(command.Context())
}

// runEntry keeps a stream that failed inside a transaction until the user enters
// ROLLBACK, so that the rest of that transaction cannot run in autocommit mode.
func runEntry(ctx context.Context, command *cobra.Command, stream *client.Stream, script string, state promptState) promptState {
	dotCommand := dotCommandPattern.FindStringSubmatch(script)
	if state == stateUnstarted && dotCommand == nil && !startsWithBegin(script) {
		return skipEntry(command, script)
	}
	var err error
	switch {
	case strings.ContainsRune(script, utf8.RuneError):
		err = errReplacedCharacter
	case dotCommand != nil:
		err = runDotCommand(ctx, command, stream, dotCommand[1], dotCommand[2])
	default:
		err = runScript(ctx, command, stream, script)
	}
	if err != nil && ctx.Err() != nil {
		err = errEntryCancelled
	}
	isUnstarted := !stream.InTransaction() &&
		(dotCommand != nil && state == stateUnstarted || err != nil && leavesTransactionOpen(script, false))
	switch {
	case err == nil && isUnstarted:
		return stateUnstarted
	case err == nil && stream.InTransaction():
		return stateInTransaction
	case err == nil:
		return stateAutocommit
	case !stream.InTransaction():
		command.PrintErrln("Error:", err)
		if stream.IsLost() {
			replaceConnection(command, stream)
		}
		if !isUnstarted {
			return stateAutocommit
		}
		command.PrintErrln(unstartedHelp)
		return stateUnstarted
	case rollbackPattern.MatchString(script):
		command.PrintErrln("The transaction has ended.")
		replaceConnection(command, stream)
		return stateAutocommit
	default:
		command.PrintErrf("Error: %v\nEnter ROLLBACK; by itself to leave the transaction.\n", err)
		return stateInTransaction
	}
}

const unstartedHelp = "Enter ROLLBACK; to leave the failed transaction, or BEGIN; to start another."

// skipEntry refuses script in stateUnstarted, because it may be the rest of a pasted transaction.
func skipEntry(command *cobra.Command, script string) promptState {
	if leavesTransactionOpen(script, true) {
		command.PrintErrf("Error: the entry was not run, because its transaction has failed.\n%s\n", unstartedHelp)
		return stateUnstarted
	}
	if !rollbackPattern.MatchString(script) {
		command.PrintErrln("Error: the entry was not run, because its transaction has failed.")
	}
	command.PrintErrln("The transaction has ended.")
	return stateAutocommit
}

func startsWithBegin(script string) bool {
	return engine.ClassifyStatement(script) == engine.EffectBegin
}

// leavesTransactionOpen judges by the text of script. Any RELEASE may be that of an inner savepoint.
func leavesTransactionOpen(script string, isOpen bool) bool {
	for scanner := newScriptScanner(script); scanner.Scan(); {
		switch engine.ClassifyStatement(scanner.Statement().Text) {
		case engine.EffectBegin, engine.EffectSavepoint:
			isOpen = true
		case engine.EffectCommit, engine.EffectRollback:
			isOpen = false
		default:
		}
	}
	return isOpen
}

func replaceConnection(command *cobra.Command, stream *client.Stream) {
	closeStream(command.Context(), stream)
	command.PrintErrln("The next statement opens a new connection: pragma settings and temporary tables are gone.")
}

// readEntry returns io.EOF at the end of the input and for a quit command.
func readEntry(ctx context.Context, editor *lineEditor, prompt string) (string, error) {
	// The editor reads Ctrl-C as a key, so this signal comes from another process.
	ctx, stop := signal.NotifyContext(ctx, os.Interrupt)
	defer stop()
	for script := ""; ; prompt = "...> " {
		line, err := editor.readLine(ctx, prompt)
		if ctx.Err() != nil {
			return "", errPromptInterrupted
		} else if err != nil {
			return "", err
		}
		if script += line + "\n"; quitPattern.MatchString(script) {
			return "", io.EOF
		}
		if dotCommandPattern.MatchString(script) || sqlscript.IsComplete(script) {
			return script, nil
		}
	}
}
