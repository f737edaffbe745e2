package devcluster

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"go.yaml.in/yaml/v3"

	"bilberry.dev/bilberry/internal/tools/emulator"
)

// Each child has a directory named by its ID, with its configuration file,
// its log and, in the subdirectory data, its disk.

func newProcess(options Options, id string, port int, readinessPath string) (*Process, error) {
	// A node's BILBERRY_* variables would take precedence over its configuration file.
	environment := slices.DeleteFunc(os.Environ(), func(entry string) bool { return strings.HasPrefix(entry, "BILBERRY_") })
	process := &Process{
		ID: id, URL: formatURL(port),
		DataDir:       filepath.Join(options.Directory, id, "data"),
		LogPath:       filepath.Join(options.Directory, id, "output.log"),
		readinessPath: readinessPath, environment: append(environment, options.Environment...), onExit: options.OnExit,
	}
	return process, os.MkdirAll(process.DataDir, 0o700)
}

func (d *definition) prepareEmulator(
	options Options, id string, port, shardCount int, credentials emulator.Credentials,
) (*Process, error) {
	process, err := newProcess(options, id, port, "/_emulator/stats")
	if err != nil {
		return nil, err
	}
	credentialsPath := filepath.Join(options.Directory, process.ID, "credentials.json")
	process.Command = []string{
		options.Binary, "emulator", "--dir", process.DataDir, "--listen", formatAddress(port),
		"--profile", d.StoreProfile, "--shard-count", fmt.Sprint(shardCount), "--credentials-file", credentialsPath,
	}
	return process, writeJSONFile(credentialsPath, credentials)
}

func (d *definition) prepareNode(options Options, index int) (*Process, error) {
	process, err := newProcess(options, formatNodeID(index), d.NodePorts[index], "/readyz")
	if err != nil {
		return nil, err
	}
	configPath := filepath.Join(options.Directory, process.ID, "config.yaml")
	process.Command = []string{options.Binary, "node", "--config", configPath}
	content, err := yaml.Marshal(d.buildNodeSettings(index, process.DataDir))
	if err != nil {
		return nil, err
	}
	return process, writePrivateFile(configPath, content)
}

// prepareProcesses saves the definition and writes the files of each child.
func (c *Cluster) prepareProcesses(options Options, saved *definition) error {
	if err := writeJSONFile(filepath.Join(c.Directory, definitionFileName), saved); err != nil {
		return err
	}
	for index, port := range saved.ShardPorts {
		shard, err := saved.prepareEmulator(options, fmt.Sprintf("store-%d", index+1), port, len(saved.ShardPorts), saved.Credentials)
		if err != nil {
			return err
		}
		c.Stores = append(c.Stores, shard)
	}
	for index := range saved.NodePorts {
		node, err := saved.prepareNode(options, index)
		if err != nil {
			return err
		}
		if options.ZoneCount > 0 {
			node.environment = append(node.environment, fmt.Sprint("BILBERRY_FAILURE_DOMAIN=zone-", index%options.ZoneCount))
		}
		c.Nodes = append(c.Nodes, node)
	}
	return nil
}

func (p *Process) buildInfo() ProcessInfo {
	return ProcessInfo{PID: p.current.Load().process.Pid, Command: p.Command, LogPath: p.LogPath}
}

func (c *Cluster) buildInfo(saved *definition) Info {
	info := Info{AdminToken: saved.AdminToken, Store: StoreInfo{URL: saved.getStoreURL(), Credentials: saved.Credentials}}
	info.Mirror = c.buildMirrorInfo(saved)
	for _, shard := range c.Stores {
		info.Store.Shards = append(info.Store.Shards, ShardInfo{Endpoint: shard.URL, ProcessInfo: shard.buildInfo()})
		info.Store.ShardInfo = info.Store.Shards[0]
	}
	for _, node := range c.Nodes {
		info.Nodes = append(info.Nodes, NodeInfo{ID: node.ID, URL: node.URL, DataDir: node.DataDir, ProcessInfo: node.buildInfo()})
	}
	return info
}
