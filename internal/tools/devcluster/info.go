package devcluster

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"bilberry.dev/bilberry/internal/base/literal"
	"bilberry.dev/bilberry/internal/store/objectstore"
	"bilberry.dev/bilberry/internal/tools/emulator"
)

// DefaultDirectory is where `bilberry dev` keeps a cluster and other commands look for one.
const DefaultDirectory = ".bilberry"

const infoFileName = "cluster.json"

// Info is the content of cluster.json, which exists from readiness until shutdown.
type Info struct {
	AdminToken string      `json:"admin_token"`
	Store      StoreInfo   `json:"store"`
	Nodes      []NodeInfo  `json:"nodes"`
	Mirror     *MirrorInfo `json:"mirror,omitempty"`
}

// ProcessInfo identifies a child process as it was first started. Command starts it again.
type ProcessInfo struct {
	PID     int      `json:"pid"`
	Command []string `json:"command"`
	LogPath string   `json:"log_path"`
}

// ShardInfo describes one emulator process.
type ShardInfo struct {
	Endpoint string `json:"endpoint"`
	ProcessInfo
}

// StoreInfo describes the store. The embedded ShardInfo is the first of Shards,
// or zero for an external store.
type StoreInfo struct {
	URL string `json:"url"`
	emulator.Credentials
	ShardInfo
	Shards []ShardInfo `json:"shards"`
}

// NodeInfo describes one node.
type NodeInfo struct {
	ID      string `json:"id"`
	URL     string `json:"url"`
	DataDir string `json:"data_dir"`
	ProcessInfo
}

// CheckValues refuses the secrets and URLs of a handwritten cluster.json that would be misread. It skips absent ones.
func (i Info) CheckValues() error {
	var problems []error
	checkField := func(name, value string, check func(string) error) {
		if err := check(value); value != "" && err != nil {
			problems = append(problems, fmt.Errorf("%s: %w", name, err))
		}
	}
	checkField("admin_token", i.AdminToken, literal.CheckSecret)
	checkField("store.access_key_id", i.Store.AccessKeyID, literal.CheckText)
	checkField("store.secret_access_key", i.Store.SecretAccessKey, literal.CheckSecret)
	checkField("store.url", i.Store.URL, func(text string) error {
		_, err := objectstore.ParseURL(text)
		return err
	})
	for index, node := range i.Nodes {
		checkField(fmt.Sprintf("nodes[%d].url", index), node.URL, func(text string) error {
			_, err := literal.ParseHTTPURL(text)
			return err
		})
	}
	return errors.Join(problems...)
}

// ReadInfo reads cluster.json in directory. The error is fs.ErrNotExist if no cluster is ready there.
func ReadInfo(directory string) (Info, error) {
	var info Info
	path := filepath.Join(directory, infoFileName)
	if err := readJSONFile(path, &info); err != nil {
		return Info{}, err
	}
	if len(info.Nodes) == 0 {
		return Info{}, fmt.Errorf("%s lists no node", path)
	}
	return info, nil
}

func readJSONFile(path string, document any) error {
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(content, document); err != nil {
		return fmt.Errorf("parse %s: %w", path, err)
	}
	return nil
}

func writeJSONFile(path string, document any) error {
	var content bytes.Buffer
	encoder := json.NewEncoder(&content)
	encoder.SetIndent("", "  ")
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(document); err != nil {
		return err
	}
	return writePrivateFile(path, content.Bytes())
}

func writePrivateFile(path string, content []byte) error {
	return renameio.WriteFile(path, content, 0o600, renameio.WithTempDir(filepath.Dir(path)))
}
