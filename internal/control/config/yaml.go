package config

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"go.yaml.in/yaml/v3"
)

var (
	// attachedCommentPattern matches a comment that may be the rest of the value before it.
	attachedCommentPattern = regexp.MustCompile(`^#+[^\s#]`)
	// untransformedTags are the tags of scalars whose text is their value. A number or a date is read as it was typed.
	untransformedTags = []string{"!!str", "!!int", "!!float", "!!bool", "!!timestamp"}
)

func decodeDocument(data []byte) (*yaml.Node, error) {
	decoder := yaml.NewDecoder(bytes.NewReader(data))
	var document yaml.Node
	if err := decoder.Decode(&document); err != nil {
		return nil, explainSyntaxError(err, data)
	}
	if err := decoder.Decode(new(yaml.Node)); !errors.Is(err, io.EOF) {
		return nil, errors.New("the file has more than one YAML document")
	}
	return document.Content[0], nil
}

// explainSyntaxError names the causes that the library's message does not.
func explainSyntaxError(err error, data []byte) error {
	switch {
	case strings.Contains(err.Error(), "anchor"):
		// The message quotes the anchor's name, which is the secret if an unquoted one starts with *.
		return errors.New("a value starts with *, but names no YAML anchor; put it in single quotes")
	case bytes.Contains(data, []byte("```")):
		return fmt.Errorf("%w; remove the Markdown fences (```)", err)
	case bytes.Contains(data, []byte("\u00a0")):
		return fmt.Errorf("%w; replace the no-break spaces (U+00A0) with spaces", err)
	}
	return err
}

func (c *Config) applyYAML(data []byte) error {
	mapping, err := decodeDocument(data)
	if errors.Is(err, io.EOF) {
		return nil
	} else if err != nil {
		return err
	}
	if mapping.Kind != yaml.MappingNode {
		return fmt.Errorf(`line %d: expected lines of the form "key: value"`, mapping.Line)
	}
	var problems []error
	firstLines := map[string]int{}
	for index := 0; index < len(mapping.Content); index += 2 {
		key, value := mapping.Content[index], mapping.Content[index+1]
		setting, err := c.findSetting(key.Value)
		if firstLine, found := firstLines[key.Value]; err == nil && found {
			err = fmt.Errorf("%s is already set on line %d", key.Value, firstLine)
		} else if err == nil {
			err = setting.assignNode(value, data)
		}
		if err != nil {
			problems = append(problems, fmt.Errorf("line %d: %w", key.Line, err))
		}
		firstLines[key.Value] = key.Line
	}
	return errors.Join(problems...)
}

func resolveAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

func (s setting) assignNode(node *yaml.Node, source []byte) error {
	list, isList := s.value.Addr().Interface().(*[]string)
	if node = resolveAlias(node); !isList || node.Kind != yaml.SequenceNode {
		if err := s.checkScalar(node, source); err != nil {
			return fmt.Errorf("%s %w", s.key, err)
		}
		return s.assignText(strings.TrimSpace(node.Value))
	}
	*list = nil
	for index, element := range node.Content {
		element = resolveAlias(element)
		if err := s.checkScalar(element, source); err != nil {
			return fmt.Errorf("%s[%d] %w", s.key, index, err)
		}
		// Not trimmed: a key's white space is part of the signatures of existing tokens.
		*list = append(*list, element.Value)
	}
	return nil
}

// checkScalar refuses a node of which YAML has dropped or changed a part.
func (s setting) checkScalar(node *yaml.Node, source []byte) error {
	isPlain := node.Style == 0
	switch {
	case node.Kind != yaml.ScalarNode:
		return errors.New("must be a single value, not a list, a mapping or a {{ placeholder }}")
	case node.Tag == "!!null":
		return errors.New("has no value; give one, in quotes if it is null or starts with # or &, or remove the line")
	case !slices.Contains(untransformedTags, node.Tag) || s.isOpaque() && bytes.Contains(source, []byte(" ! "+node.Value)):
		return errors.New("has a YAML tag, which is not evaluated; write the value itself, in quotes if ! is part of it")
	case s.isOpaque() && node.Anchor != "" && !bytes.Contains(source, []byte("*"+node.Anchor)):
		return errors.New("starts with a YAML anchor that no alias uses; remove it, or use quotes if & is part of the value")
	case isPlain && s.isOpaque() && attachedCommentPattern.MatchString(node.LineComment):
		return errors.New(`is cut off by " #"; put the value in quotes, or a space after the # of a comment`)
	case isPlain && utf8.Valid(source) && !bytes.Contains(source, []byte(node.Value)):
		return errors.New("continues on the next line, which is indented; write the value on one line")
	}
	return nil
}
