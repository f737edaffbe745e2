package main

import (
	"context"
	"errors"
	"os"
	"path/filepath"

	"github.com/ergochat/readline"
	"github.com/spf13/cobra"
)

// lineEditor reads the prompt's lines. It draws on standard error, so that results can be redirected.
type lineEditor struct {
	*readline.Instance
	command *cobra.Command
	config  readline.Config
}

func openLineEditor(command *cobra.Command) (editor *lineEditor, err error) {
	canDraw := isTerminal(command.ErrOrStderr()) && os.Getenv("TERM") != "dumb"
	config := readline.Config{Stdout: command.ErrOrStderr(), FuncIsTerminal: func() bool { return canDraw }}
	if !canDraw {
		config.FuncMakeRaw = func() error { return nil } // The terminal must keep echoing the input.
		config.FuncExitRaw = config.FuncMakeRaw
	} else if config.HistoryFile, err = createHistoryFile(); err != nil {
		config.HistoryFile = ""
		command.PrintErrln("The history is not saved:", err)
	}
	editor = &lineEditor{command: command, config: config}
	return editor, editor.openInstance()
}

// createHistoryFile restricts the directory, because the library rewrites a full file with the default mode.
func createHistoryFile() (string, error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(cacheDirectory, "bilberry")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	file, err := os.OpenFile(filepath.Join(directory, "sql_history"), os.O_CREATE|os.O_WRONLY, 0o600)
	if err != nil {
		return "", err
	}
	return file.Name(), errors.Join(file.Close(), os.Chmod(directory, 0o700))
}

func (e *lineEditor) openInstance() error {
	instance, err := readline.NewFromConfig(new(e.config))
	if err != nil {
		return err
	}
	if e.Instance = instance; e.config.HistoryFile == "" {
		return nil
	}
	return os.Chmod(e.config.HistoryFile, 0o600)
}

// discardInput drops the lines that were pasted after the current one.
func (e *lineEditor) discardInput() error { return errors.Join(e.Close(), e.openInstance()) }

// readLine returns readline.ErrInterrupt for Ctrl-C, and io.EOF for Ctrl-D.
func (e *lineEditor) readLine(ctx context.Context, prompt string) (string, error) {
	if e.SetPrompt(prompt); !e.config.FuncIsTerminal() {
		e.command.PrintErr(prompt)
	}
	return readInterruptibly(ctx, e.ReadLine)
}
