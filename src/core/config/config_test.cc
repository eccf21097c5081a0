#include "core/config/config.h"

#include <fcntl.h>
#include <sys/file.h>

#include "core/config/address.h"
#include "core/config/config_file.h"
#include "core/config/keys.h"
#include "core/config/runtime_folder.h"
#include "core/config/testing.h"

namespace tenure::cluster {
namespace {

using std::filesystem::perms;

const std::string kLeast = R"(version = 1
[[device]]
address = "10.0.0.5:7400"
size = "1TiB"
[[manager]]
[[host]]
head = 0
)";

Config parse(const std::string& text) { return parse_config("/srv/pool", text); }

std::string with(const std::string& from, const std::string& to) {
  std::string text = kLeast;
  return text.replace(text.find(from), from.size(), to);
}

TEST(Config, DefaultsFollowFromTheFolder) {
  const Config config = parse(kLeast);
  EXPECT_EQ(config.keys, "/srv/pool/keys");
  EXPECT_EQ(config.runtime.parent_path(), "/dev/shm");
  EXPECT_EQ(config.devices[0].listen, "10.0.0.5:7400");
  EXPECT_EQ(config.devices[0].memory.parent_path(), config.runtime);
  EXPECT_EQ(config.devices[0].log, "/srv/pool/device-0");
  EXPECT_EQ(config.devices[0].ring_socket, "");
  EXPECT_EQ(config.hosts[0].name, "host-0");
  EXPECT_EQ(parse_config("/srv/x/../pool/", kLeast).runtime, config.runtime);
  EXPECT_NE(parse_config("/srv/pool2", kLeast).runtime, config.runtime);
  EXPECT_LT(parse_config("/" + std::string(200, 'x'), kLeast).hosts[0].socket.native().size(), 100);
}

TEST(Config, TheSampleSetsEveryKey) {
  const Config config = parse(read_file(TENURE_FORMATS "/cluster.toml"));
  EXPECT_EQ(config.keys, "/etc/tenure/keys");
  ASSERT_EQ(config.devices.size(), 2);
  EXPECT_EQ(config.devices[0].memory_budget, uint64_t{256} << 30);
  EXPECT_EQ(config.devices[1].first_block, config.devices[0].blocks);
  EXPECT_EQ(config.host("GPU-01").socket, kDefaultSocket);
  EXPECT_EQ(render(parse(render(config))), render(config));
}

TEST(Config, AsAnEditorOnWindowsSavesItMeansTheSame) {
  std::string typed = "\xEF\xBB\xBF";
  for (const char c : with("\"1TiB\"", "\t'1 tb'  # small")) typed += c == '\n' ? "\r\n" : std::string(1, c);
  EXPECT_EQ(render(parse(typed)), render(parse(kLeast)));
}

TEST(Config, ErrorsNameTheFileTheLineAndTheCause) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {with("address", "adress"), ":3: device.adress: unknown key; did you mean \"address\"?"},
      {with("size", "SIZE"), ":4: device.SIZE: unknown key; did you mean \"size\"?"},
      {with("[[host]]", "[[hosts]]"), ":6: hosts: unknown key; did you mean \"host\"?"},
      {with("[[host]]", "[host]"), ":6: host: write [[host]], not [host]"},
      {with("size = \"1TiB\"", ""), ":2: device.size: missing"},
      {with("1TiB", "1XiB"), ":4: device.size: \"1XiB\" is not a size"},
      {with("1TiB", "129TiB"), ":4: device.size: 135266304 MiB is more than the 128 TiB"},
      {with("[[manager]]", "memory_budget = 256\n[[manager]]"),
       ":5: device.memory_budget: 256 B is less than"},
      {with("[[manager]]", "memory_budget = 0\n[[manager]]"), ":5: device.memory_budget: 0 B is less than"},
      {with(":7400", ""), ":3: device.address: \"10.0.0.5\" is not an address"},
      {with("7400", "74000"), ":3: device.address: \"10.0.0.5:74000\" is not an address"},
      {with("head = 0", "head = 1024"), ":7: host.head: 1024 is not from 0 to 1023"},
      {with("head = 0", "head = \"0\""), ":7: host.head: expected a whole number, found string"},
      {with("version = 1", "version = 2\nnew = 1"), ":1: version: this tenure reads version 1 only"},
      {with("version = 1", ""), ":1: begin the file with version = 1"},
      {with("[[manager]]", ""), ":1: a cluster needs at least one [[manager]]"},
      {"latency = \"harsch\"\n" + kLeast, ":1: latency: unknown value \"harsch\"; did you mean \"harsh\"?"},
      {kLeast + "[[host]]\nhead = 0", ":9: host.head: 0 is already used on line 7"},
      {kLeast + "[[host]]\nhead = 1\nname = \"Host-0\"", ":10: host.name: host-0 is already used on line 6"},
      {kLeast + "name = \"7\"", ":8: host.name: \"7\" cannot name a host"},
      {kLeast + "name = \"../x\"", ":8: host.name: \"../x\" cannot name a host"},
      {kLeast + "run = \"$HOME/run\"", ":8: host.run: $ is not expanded"},
      {with("10.0.0.5", "010.0.0.5"), ":3: device.address: 010.0.0.5 would be read as 8.0.0.5"},
      {with("10.0.0.5", "10.5"), ":3: device.address: 10.5 would be read as 10.0.0.5"},
      {with("10.0.0.5", "0.0.0.0"), ":3: device.address: no host could reach the device there"},
      {with("[[manager]]", "http = \"10.0.0.5:7400\"\n[[manager]]"),
       ":5: device.http: 10.0.0.5:7400 is already used"},
      {kLeast + "run = \"~/run\"", ":8: host.run: ~ is not expanded"},
      {kLeast + "[[device]]\naddress = \"b:1\"\nsize = \"128T\"", ":10: device.size: 135266304 MiB is more"},
  };
  for (const auto& [text, complaint] : cases) {
    EXPECT_THAT([text = text] { parse(text); }, complains("/srv/pool/cluster.toml" + complaint));
  }
}

TEST(Config, RefusesOneDeviceNamedTwice) {
  const auto two = [](const std::string& first, const std::string& second, const std::string& both = "") {
    const auto device = [&](const std::string& at) {
      return "[[device]]\naddress = \"" + at + "\"\nsize = \"1GiB\"\n" + both + "\n";
    };
    return [text = "version = 1\n[[manager]]\n" + device(first) + device(second)] { parse(text); };
  };
  EXPECT_THAT(two("pool-a:1", "POOL-A.:1"), complains("already used"));
  EXPECT_THAT(two("localhost:1", "127.0.0.1:1"), complains("already used"));
  EXPECT_THAT(two("[fd00::1]:1", "[FD00:0::0:1]:1"), complains("already used"));
  EXPECT_THAT(two("10.0.0.5:1", "[::ffff:10.0.0.5]:1"), complains("already used"));
  for (const char* path :
       {"memory = \"/m\"", "log = \"/l/\"", "ring_socket = \"/s\"", "listen = \"0.0.0.0:1\""}) {
    EXPECT_THAT(two("a:1", "a:2", path), complains("already used")) << path;
    EXPECT_NO_THROW(two("a:1", "b:1", path)()) << path;
  }
}

TEST(Config, SlipsOfSyntaxAreExplained) {
  EXPECT_THAT([] { parse(with("\"1TiB\"", "1TiB")); }, complains("need quotes"));
  EXPECT_THAT([] { parse(with("\"1TiB\"", "“1TiB”")); }, complains("straight quotes"));
  EXPECT_THAT([] { parse("version = 1\r[[device]]\r"); }, complains("not CR alone"));
  EXPECT_THAT([] { parse("```toml\n" + kLeast + "```"); }, complains("Markdown fence"));
  EXPECT_THAT([] { parse(std::string("\xFF\xFEv\0e\0", 6)); }, complains("save the file as UTF-8"));
}

TEST(Config, RefusesOneEntryPastALimit) {
  std::string text = kLeast;
  for (unsigned i = 1; i < kMaxManagers; ++i) text += "[[manager]]\n";
  EXPECT_EQ(parse(text).managers.size(), kMaxManagers);
  EXPECT_THAT([&] { parse(text + "[[manager]]"); }, complains(":15: manager: a cluster has at most 8"));
}

TEST(Config, ADeletedEntryIsRefusedAndAnyMendIsLetIn) {
  const DeviceConfig live{.address = "a:1"};
  const DeviceConfig removed{.address = "b:1", .removed = true};
  const DeviceConfig moved{.address = "c:1", .removed = true};
  const Config good{.devices = {live, removed}};
  const Config swapped{.devices = {removed, live}};
  EXPECT_THROW(check_edit(good, {.devices = {removed}}), std::invalid_argument);
  EXPECT_THROW(check_edit(good, {.devices = {moved}}), std::invalid_argument);
  EXPECT_NO_THROW(check_edit(good, {.devices = {moved, removed}}));
  EXPECT_NO_THROW(check_edit(good, swapped));
  EXPECT_NO_THROW(check_edit(swapped, good));
}

TEST(Config, FindsAHostByNameOrHead) {
  const Config config = parse(kLeast + "[[host]]\nhead = 7\nname = \"7b\"");
  EXPECT_EQ(config.host("7").name, "7b");
  EXPECT_EQ(config.host("7B").head, Head{7});
  for (const char* typed : {"", "1", "7c", "-0", "65536", "99999999999"}) {
    EXPECT_THAT([&] { config.host(typed); }, complains("has no host")) << typed;
  }
}

TEST(Address, KeepsItsSpelling) {
  for (const char* text : {"pool-a.rack:1", "127.0.0.1:65535", "[::1]:7400"}) {
    EXPECT_EQ(format_address(parse_address(text)), text);
  }
  for (const char* text : {":1", "a:", "a:0", "::1:7400", "http://a:1", "a:1 "}) {
    EXPECT_THAT([text] { parse_address(text); }, complains("is not an address")) << text;
  }
}

TEST(Local, HasPrivateKeysThatAgree) {
  const Scratch scratch;
  create_local(scratch.dir(), {.hosts = 2});
  const Config config = load_config(scratch.dir());
  EXPECT_EQ(config.managers_key(), managers_key(config.root_key()));
  EXPECT_EQ(config.head_key(Head{1}).key, head_key(config.root_key(), Head{1}, 0));

  const Path file = head_key_file(config.keys, Head{1});
  EXPECT_EQ(status(file).permissions(), perms::owner_read | perms::owner_write);
  permissions(file, perms::others_read, std::filesystem::perm_options::add);
  EXPECT_THAT([&] { config.head_key(Head{1}); }, complains("chmod 600"));
  replace_file(file, "tenure-key-1 0 abcd\n");
  EXPECT_THAT([&] { config.head_key(Head{1}); }, complains("head-1.key is not a key"));
  EXPECT_THAT([&] { config.head_key(Head{2}); }, complains("head-2.key is missing"));
}

TEST(Local, ReadsKeysInALocaleThatGroupsDigitsWithASpace) {
  struct Spaced : std::numpunct<char> {
    char do_thousands_sep() const override { return ' '; }
    std::string do_grouping() const override { return "\3"; }
  };
  const Scratch scratch;
  const Config config = create_local(scratch.dir(), {});
  const ManagersKey key = config.managers_key();
  const std::locale before = std::locale::global(std::locale(std::locale::classic(), new Spaced));
  EXPECT_NO_THROW(EXPECT_EQ(load_config(scratch.dir()).managers_key(), key));
  std::locale::global(before);
}

TEST(Local, OpensTheSampleKey) {
  const Scratch scratch;
  const Config config = create_local(scratch.dir(), {});
  replace_file(head_key_file(config.keys, Head{0}), read_file(TENURE_FORMATS "/head-0.key.sample"));
  const HeadKey sample = config.head_key(Head{0});
  EXPECT_EQ(sample.generation, 7);
  EXPECT_EQ(sample.key.front(), 0x00);
  EXPECT_EQ(sample.key.back(), 0x1f);
}

TEST(Local, NeverOverwritesKeys) {
  const Scratch scratch;
  const Config config = create_local(scratch.dir(), {});
  const Key root = config.root_key();
  EXPECT_THAT([&] { create_local(scratch.dir(), {}); }, complains("has a cluster already"));
  remove(scratch.dir() / kConfigFile);
  EXPECT_THAT([&] { create_local(scratch.dir(), {}); }, complains("keys of an earlier cluster"));
  EXPECT_EQ(config.root_key(), root);
}

TEST(Local, AFailedWriteLeavesNoDraft) {
  const TempFolder folder;
  create_directory(folder.path() / kRootFile);
  EXPECT_THROW(write_root_key(folder.path(), Key{}), std::system_error);
  EXPECT_THROW(replace_file(folder.path() / kRootFile, "text"), std::system_error);
  EXPECT_EQ(std::ranges::distance(std::filesystem::directory_iterator(folder.path())), 1);
}

TEST(Local, SplitsThePoolInWholeSegments) {
  EXPECT_THAT(split_pool(2048 + 7, 3), testing::ElementsAre(1024, 512, 512 + 7));
  EXPECT_THAT(split_pool(5, 3), testing::ElementsAre(2, 2, 1));
  EXPECT_THAT([] { split_pool(2, 3); }, complains("3 devices need"));
  EXPECT_THAT([] { split_pool(100, 65); }, complains("1 to 64 devices"));
}

// 200 and 2,000 random ports of 27,000 would all but surely meet.
TEST(Local, PortsOfAClusterThatIsNotRunningAreNotHandedOut) {
  const Scratch scratch;
  const Config config = create_local(scratch.dir(), {.hosts = 200});
  std::set<std::string> reserved;
  for (const HostConfig& host : config.hosts) reserved.insert(host.http);
  ASSERT_EQ(reserved.size(), 200);
  PortPicker ports;
  for (int i = 0; i < 2000; ++i) EXPECT_FALSE(reserved.contains(ports.pick()));
}

TEST(Local, MemoryIsReleasedUnlessADeviceHoldsIt) {
  const Scratch scratch;
  const Config config = create_local(scratch.dir(), {});
  Fd memory = open_file(config.devices[0].memory, O_RDWR | O_CREAT);
  flock(memory.get(), LOCK_EX);
  EXPECT_THAT([&] { release_memory(config); }, complains("still serves"));
  EXPECT_TRUE(exists(config.devices[0].memory));
  memory = {};
  release_memory(config);
  EXPECT_FALSE(exists(config.runtime));
}

TEST(AgentSocket, ComesFromTheFirstThatIsGiven) {
  const Scratch scratch;
  const Config config = create_local(scratch.dir(), {.hosts = 2});
  unsetenv("TENURE_SOCKET");
  EXPECT_EQ(find_agent_socket("", "", {}).path, kDefaultSocket);
  setenv("TENURE_SOCKET", "/named.sock", 1);
  EXPECT_EQ(find_agent_socket("", "", {}).path, "/named.sock");
  EXPECT_EQ(find_agent_socket("", scratch.dir(), 1).path, config.hosts[1].socket);
  EXPECT_EQ(find_agent_socket("/given.sock", scratch.dir(), 1).path, "/given.sock");
  EXPECT_THAT([&] { find_agent_socket("", scratch.dir(), {}); }, complains("say which head"));
  EXPECT_THAT([&] { find_agent_socket("", scratch.dir(), 2); }, complains("has no host"));
  EXPECT_THAT([] { find_agent_socket("", "", 1); }, complains("needs the cluster's folder"));
}

}  // namespace
}  // namespace tenure::cluster
