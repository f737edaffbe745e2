package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"bilberry.dev/bilberry/internal/base/literal"
)

// checkRelativePaths refuses a path from the file at configPath that could start at either that file's directory or
// the working directory. A wrong data_dir would start the node with an empty disk. fromFile holds the file's values.
func (c *Config) checkRelativePaths(fromFile *Config, configPath string) error {
	configDirectory := filepath.Dir(configPath)
	if isSameFile(configDirectory, ".") {
		return nil
	}
	var problems []error
	fileSettings := fromFile.listSettings()
	for index, setting := range c.listSettings() {
		path := setting.value.String()
		if !setting.isPath() || path == "" || filepath.IsAbs(path) || path != fileSettings[index].value.String() {
			continue
		}
		besideFile := filepath.Join(configDirectory, path)
		isUnambiguous := isPresent(path) && (!isPresent(besideFile) || isSameFile(path, besideFile))
		if !isUnambiguous && literal.CheckPath(path) == nil {
			problems = append(problems, fmt.Errorf(
				"%s is %q, which could be relative to the working directory or to %s; write an absolute path",
				setting.key, path, configDirectory))
		}
	}
	return errors.Join(problems...)
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func isSameFile(firstPath, secondPath string) bool {
	first, firstError := os.Stat(firstPath)
	second, secondError := os.Stat(secondPath)
	return firstError == nil && secondError == nil && os.SameFile(first, second)
}
